"""Imports a MODFLOW 6 model as the aquifer of the irrigation workflow. It needs the extra `modflow`."""

from .aquifer import Aquifer
from .errors import ModflowError
from .importer import import_model
from .model import Well

__all__ = ["Aquifer", "ModflowError", "Well", "import_model"]
