"""The heads between which a cell's linearized equation is valid. See journal/modflow-import.md."""

import numpy
from numpy.typing import NDArray

from .equations import Equations


def compute_valid_ranges(equations: Equations, max_thickness_change: float) -> NDArray[numpy.float64]:
    """Returns the minimum and the maximum head of each row, in the model's units. No limit is infinite."""
    heads, tops, bottoms = equations.heads, equations.tops, equations.bottoms
    levels = numpy.minimum(heads, tops)
    changes = max_thickness_change * (levels - bottoms)
    is_convertible = equations.is_convertible
    minimums = numpy.where(
        is_convertible, levels - changes, numpy.where(heads > bottoms, bottoms, -numpy.inf)
    )
    maximums = numpy.where(is_convertible & (levels + changes < tops), levels + changes, numpy.inf)
    storage_limits = numpy.where(equations.has_convertible_storage, tops, numpy.nan)
    minimums = numpy.where(heads > storage_limits, tops, minimums)
    maximums = numpy.where(heads <= storage_limits, numpy.minimum(maximums, tops), maximums)
    return numpy.column_stack([minimums, maximums])
