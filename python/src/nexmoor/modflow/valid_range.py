"""The heads between which a cell's linearized equation is valid. See journal/modflow-import.md.

A range is a row of two heads in the model's units, and no limit is infinite.
"""

from collections.abc import Callable, Iterable, Mapping

import numpy
import scipy
from numpy.typing import NDArray

from .equations import Equations

Vector = NDArray[numpy.float64]

PROBE_RISE_M = 0.1
"""The largest rise of a head in the run that measures the response of the stages."""
MIN_RISE_FRACTION = 0.01
"""The least rise of a routed boundary's cell in that run, relative to the largest, so that no range is a point."""


def compute_cell_ranges(
    equations: Equations, has_well: NDArray[numpy.bool_], cells_per_layer: int, max_thickness_change: float
) -> Vector:
    """Limits the change of a well's saturated thickness, and elsewhere that of the whole column of cells."""
    heads, tops, bottoms = equations.heads, equations.tops, equations.bottoms
    levels, columns = heads.clip(bottoms, tops), equations.nodes % cells_per_layer
    thicknesses = numpy.where(has_well, levels - bottoms, numpy.bincount(columns, levels - bottoms)[columns])
    lows, highs = levels - max_thickness_change * thicknesses, levels + max_thickness_change * thicknesses
    minimums = numpy.where(equations.is_convertible, lows, numpy.where(has_well, bottoms, -numpy.inf))
    minimums[heads <= bottoms] = -numpy.inf
    maximums = numpy.where(equations.is_convertible & (highs < tops), highs, numpy.inf)
    storage_limits = numpy.where(equations.has_convertible_storage, tops, numpy.nan)
    minimums = numpy.where(heads > storage_limits, tops, minimums)
    maximums = numpy.where(heads <= storage_limits, numpy.minimum(maximums, tops), maximums)
    return numpy.column_stack([minimums, maximums])


def compute_boundary_ranges(equations: Equations, tolerance: float) -> Vector:
    """Lets a head pass a change of state until the neglected flow would move it by `tolerance`."""
    other_shares = (1 - equations.boundary_conductances / equations.matrix.diagonal()).clip(0, 1)
    return equations.boundary_ranges + numpy.outer(tolerance * other_shares, [-1, 1])


def compute_stage_ranges(
    equations: Equations,
    is_pumped: NDArray[numpy.bool_],
    run_model: Callable[[Mapping[int, float]], Equations],
    probe_rise: float,
    tolerance: float,
) -> Vector:
    """Limits the heads at routed boundaries, so that their fixed stages move no head by more than `tolerance`.

    `run_model` runs MODFLOW once with added inflows, by node number, that raise the heads by up to `probe_rise`.
    The error grows with each of those heads, so changes within a multiple of that rise cause at most that multiple of its error.
    """
    changes, is_routed = numpy.full(len(equations.heads), numpy.inf), equations.has_routed_flow
    if is_routed.any() and is_pumped.any():
        factors = scipy.sparse.linalg.splu(equations.matrix.tocsc())
        rises = abs(factors.solve(is_pumped.astype(float)))
        rises += MIN_RISE_FRACTION * (rises[is_routed].max() or 1)
        rises *= probe_rise / rises.max()
        probe = run_model(
            dict(zip(equations.nodes.tolist(), (equations.matrix @ rises).tolist(), strict=True))
        )
        _, rows, probe_rows = numpy.intersect1d(equations.nodes, probe.nodes, return_indices=True)
        modeled_changes = equations.routed_slopes[rows] * (probe.heads[probe_rows] - equations.heads[rows])
        neglected = numpy.zeros(len(changes))
        neglected[rows] = probe.routed_inflows[probe_rows] - equations.routed_inflows[rows] - modeled_changes
        if error := abs(factors.solve(abs(neglected))).max():
            changes[is_routed] = rises[is_routed] * tolerance / error
    return equations.heads[:, None] + numpy.outer(changes, [-1, 1])


def intersect_ranges(first: Vector, second: Vector) -> Vector:
    return numpy.column_stack([numpy.maximum(first, second)[:, 0], numpy.minimum(first, second)[:, 1]])


def compute_condensed_changes(changes: Vector, list_responses: Callable[[], Iterable[Vector]]) -> Vector:
    """Returns the fall and the rise of each kept head that keep the eliminated heads within their `changes`.

    `list_responses` yields, for each kept row, the change of all eliminated heads per unit of its own. An eliminated
    head's allowance is split in proportion to the square roots of its responses, so a distant well is hardly limited.
    """
    totals = sum(numpy.sqrt(abs(responses)) for responses in list_responses())
    limits = []
    for responses in list_responses():
        is_coupled, weights = responses != 0, numpy.sqrt(abs(responses)) * totals
        allowances = numpy.where(responses[:, None] > 0, changes, changes[:, ::-1])[is_coupled]
        limits.append((allowances / weights[is_coupled, None]).min(axis=0, initial=numpy.inf))
    return numpy.array(limits)
