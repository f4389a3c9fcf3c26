"""The importer's exception."""

from ..errors import NexmoorError


class ModflowError(NexmoorError):
    """The model or its wells cannot be imported, or MODFLOW is missing or failed."""
