"""The heads between which a cell's linearized equation is valid. See journal/decisions/modflow-import.md.

A range is a row of two heads in the model's units, and no limit is infinite.
"""

import contextlib
import functools
from collections.abc import Callable, Iterable, Mapping

import numpy
import scipy
from numpy.typing import NDArray

from .equations import Equations
from .errors import ModflowError

Vector = NDArray[numpy.float64]

PROBE_RISE_M = 0.1
"""The largest rise of a head in the run that measures the response of the stages."""
MAX_PROBE_SCALE = 512
"""The widest range of a routed boundary, as a multiple of its rise in that run."""
MAX_CONFIRMATION_COUNT = 16
"""The most runs for each limit. Each narrows the range by up to half."""
LIMIT_MARGIN = 0.9
"""The fraction of a well's estimated limit that the next run tries."""
MAX_WELL_GROUP_COUNT = 8
"""The most runs in which only some wells pump. Beyond as many wells, several share a run."""
PATTERN_MARGIN = 0.75
"""The fraction of the tolerance that those runs may reach, since a mix of their patterns can have a larger error."""
MIN_RISE_FRACTION = 0.01
"""The least rise of a routed boundary's cell in that run, relative to the largest, so that no range is a point."""


def compute_cell_ranges(
    equations: Equations,
    has_well: NDArray[numpy.bool_],
    cells_per_layer: int,
    max_thickness_change: float,
    tolerance: float,
) -> Vector:
    """Limits the change of a well's saturated thickness, and elsewhere that of the whole column of cells.

    Unconfined flow is linear in the square of the thickness b, so a fall of d leaves the tangent off by up to
    b - d - sqrt(b**2 - 2 * b * d), whichever wells cause it. That error is limited to `tolerance`.
    """
    heads, tops, bottoms = equations.heads, equations.tops, equations.bottoms
    levels, columns = heads.clip(bottoms, tops), equations.nodes % cells_per_layer
    thicknesses = numpy.where(has_well, levels - bottoms, numpy.bincount(columns, levels - bottoms)[columns])
    tolerated_changes = numpy.sqrt(2 * tolerance * thicknesses.clip(min=2 * tolerance)) - tolerance
    changes = numpy.minimum(max_thickness_change * thicknesses, tolerated_changes)
    lows, highs = levels - changes, levels + changes
    minimums = numpy.where(equations.is_convertible, lows, numpy.where(has_well, bottoms, -numpy.inf))
    minimums[heads <= bottoms] = -numpy.inf
    maximums = numpy.where(equations.is_convertible & (highs < tops), highs, numpy.inf)
    for levels in (bottoms, tops):
        storage_limits = numpy.where(equations.has_convertible_storage, levels, numpy.nan)
        minimums = numpy.where(heads > storage_limits, numpy.maximum(minimums, levels), minimums)
        maximums = numpy.where(heads <= storage_limits, numpy.minimum(maximums, levels), maximums)
    return numpy.column_stack([minimums, maximums])


def compute_dry_heads(equations: Equations, cells_per_layer: int) -> Vector:
    """Returns the linear head of each cell below which MODFLOW's heads do not return to the linear system's.

    A column that is dry stores nothing, and without NEWTON a dry cell leaves the model. Unconfined flow is linear in the
    square of the thickness, so a column is dry when its tangent has lost half of that.
    """
    columns = equations.nodes % cells_per_layer
    column_bottoms = numpy.full(cells_per_layer, numpy.inf)
    numpy.minimum.at(column_bottoms, columns, equations.bottoms)
    bottoms, heads = column_bottoms[columns], equations.heads
    unconfined = (bottoms + numpy.minimum(heads, equations.tops)) / 2
    unconfined = numpy.where(equations.has_newton, unconfined, numpy.maximum(unconfined, equations.bottoms))
    confined = numpy.where(equations.has_convertible_storage, bottoms, -numpy.inf)
    dry_heads = numpy.where(equations.is_convertible, unconfined, confined)
    return numpy.where(heads > equations.bottoms, dry_heads, -numpy.inf)


def compute_boundary_ranges(equations: Equations, tolerance: float) -> Vector:
    """Lets the heads pass their changes of state until all neglected flows together would move one by `tolerance`.

    Only a true head that starts near its change of state may pass it, by `tolerance`. The tangent lags behind the
    true heads by the `errors` that those flows cause, so each range ends that much earlier.
    """
    distances = abs(equations.boundary_ranges - equations.heads[:, None]).min(axis=1)
    overshoots = tolerance * (distances <= 2 * tolerance)
    neglected_flows = equations.boundary_conductances * overshoots
    errors = abs(scipy.sparse.linalg.spsolve(equations.matrix.tocsc(), neglected_flows)).clip(max=tolerance)
    return equations.boundary_ranges + numpy.outer(overshoots - errors, [-1, 1])


def compute_stage_ranges(
    equations: Equations,
    is_pumped: NDArray[numpy.bool_],
    other_ranges: Vector,
    run_model: Callable[[Mapping[int, float]], Equations],
    probe_rise: float,
    tolerance: float,
) -> Vector:
    """Limits the heads at routed boundaries, so that their fixed stages move no head by more than `tolerance`.

    `run_model` runs MODFLOW with added inflows, by node number. A run that raises the heads by up to `probe_rise`
    proposes the limits. A stream that runs dry or a weir that stops is not linear, so runs at both limits then confirm them.
    The error grows with each of those heads, so smaller changes cause less. No run leaves `other_ranges`, which limit the heads anyway.
    """
    ranges, is_routed = (
        numpy.tile([-numpy.inf, numpy.inf], (len(equations.heads), 1)),
        equations.has_routed_flow,
    )
    if not (is_routed.any() and is_pumped.any()):
        return ranges
    factors = scipy.sparse.linalg.splu(equations.matrix.tocsc())
    rises = abs(factors.solve(is_pumped.astype(float)))
    rises += MIN_RISE_FRACTION * (rises[is_routed].max() or 1)
    rises *= probe_rise / rises.max()

    def measure_error(scale: float) -> float:
        inflows = equations.matrix @ (scale * rises).clip(*(other_ranges - equations.heads[:, None]).T)
        probe = run_model(dict(zip(equations.nodes.tolist(), inflows.tolist(), strict=True)))
        _, rows, probe_rows = numpy.intersect1d(equations.nodes, probe.nodes, return_indices=True)
        modeled_changes = equations.routed_slopes[rows] * (probe.heads[probe_rows] - equations.heads[rows])
        neglected = numpy.zeros(len(rises))
        neglected[rows] = probe.routed_inflows[probe_rows] - equations.routed_inflows[rows] - modeled_changes
        return float(abs(factors.solve(abs(neglected))).max())

    def confirm_scale(scale: float) -> float:
        for _ in range(MAX_CONFIRMATION_COUNT):
            # MODFLOW may not converge so far from the model's own heads.
            with contextlib.suppress(ModflowError):
                if measure_error(scale) <= tolerance:
                    return scale
            scale /= 2
        return 0.0

    scale = tolerance / max(measure_error(1), tolerance / MAX_PROBE_SCALE)
    ranges[is_routed] = equations.heads[is_routed, None] + numpy.outer(
        rises[is_routed], [confirm_scale(-scale), confirm_scale(scale)]
    )
    return ranges


def compute_well_ranges(
    equations: Equations,
    is_pumped: NDArray[numpy.bool_],
    is_answered: NDArray[numpy.bool_],
    replaced_rates: Vector,
    other_ranges: Vector,
    run_model: Callable[[Mapping[int, float]], Equations],
    tolerance: float,
) -> Vector:
    """Limits the pumped heads, so that the tangent is within `tolerance` of MODFLOW at the rows of `is_answered`.

    Only the pumped rows' inflows change, so no head changes more than it does with all of those rows at their limits.
    The flow between the wells is largest if a few are at their limits and the others stop. Runs confirm the tangent
    in each of those patterns, and the limit shrinks until they do.
    No run leaves `other_ranges`, or raises a head more than stopping the `replaced_rates` would.
    """
    ranges = numpy.tile([-numpy.inf, numpy.inf], (len(equations.heads), 1))
    if not is_pumped.any():
        return ranges
    matrix, (lows, highs) = equations.matrix, (other_ranges - equations.heads[:, None]).T
    factors = scipy.sparse.linalg.splu(matrix.tocsc())
    recoveries = factors.solve(replaced_rates).clip(min=0)
    highs = highs.clip(max=recoveries)

    def compute_largest_fall(row: int) -> float:
        """Returns the change of the head at `row` at which its well alone takes any head out of `other_ranges`."""
        responses = factors.solve((numpy.arange(len(lows)) == row).astype(float))
        is_coupled = responses > 0
        with numpy.errstate(over="ignore"):
            inflow = ((lows - recoveries)[is_coupled] / responses[is_coupled]).max(initial=-numpy.inf)
        return float(recoveries[row] + inflow * responses[row])

    def compute_changes(is_at_limit: NDArray[numpy.bool_], limits: Vector | float) -> Vector:
        """The heads of `is_at_limit` change by `limits`, and the other wells stop."""
        changes = numpy.where(is_at_limit, limits, 0.0)
        if not is_at_limit.all():
            other_equations = matrix[~is_at_limit]
            changes[~is_at_limit] = scipy.sparse.linalg.spsolve(
                other_equations[:, ~is_at_limit].tocsc(),
                replaced_rates[~is_at_limit] - other_equations @ changes,
            )
        return numpy.asarray(changes.clip(lows, highs))

    def estimate_error(changes: Vector) -> float:
        try:
            probe = run_model(dict(zip(equations.nodes.tolist(), (matrix @ changes).tolist(), strict=True)))
        except ModflowError:
            # MODFLOW may not converge so far from the model's own heads.
            return numpy.inf
        _, rows, probe_rows = numpy.intersect1d(equations.nodes, probe.nodes, return_indices=True)
        errors = numpy.full(len(changes), numpy.inf)
        errors[rows] = abs(probe.heads[probe_rows] - equations.heads[rows] - changes[rows])
        return float(errors[is_answered].max()) / PATTERN_MARGIN

    def confirm_limit(limit: float, compute_pattern: Callable[[float], Vector], max_error: float) -> float:
        for _ in range(MAX_CONFIRMATION_COUNT):
            if limit == 0 or (error := estimate_error(compute_pattern(limit))) <= max_error:
                return limit
            # The error is mostly of second order.
            limit *= max(0.5, LIMIT_MARGIN * numpy.sqrt(max_error / error))
        return 0.0

    def compute_joint_changes(limit: float) -> Vector:
        return compute_changes(is_pumped, limit)

    def compute_group_changes(is_member: NDArray[numpy.bool_], rise: float, fall: float) -> Vector:
        changes = compute_changes(is_member, largest_falls.clip(min=fall))
        return numpy.minimum(changes, compute_joint_changes(rise))

    widest_limits = lows[is_pumped].min(), highs[is_pumped].max()
    # A run needs a finite fall, so a head without a lower limit starts with the thickness of its cell.
    first_fall = numpy.where(numpy.isfinite(lows), lows, equations.bottoms - equations.tops)[is_pumped].min()
    first_limits = first_fall, widest_limits[1]
    fall, rise = (confirm_limit(limit, compute_joint_changes, tolerance) for limit in first_limits)
    largest_falls = numpy.zeros(len(lows))
    largest_falls[is_pumped] = list(map(compute_largest_fall, numpy.flatnonzero(is_pumped).tolist()))
    groups = numpy.where(is_pumped, is_pumped.cumsum() % MAX_WELL_GROUP_COUNT, -1)
    for group in numpy.unique(groups[is_pumped]):
        compute_pattern = functools.partial(compute_group_changes, groups == group)
        if estimate_error(compute_pattern(rise, fall)) > tolerance:
            # The rise of the other wells must leave a part of the tolerance for the fall.
            rise = confirm_limit(rise, functools.partial(compute_pattern, fall=0.0), tolerance / 2)
            fall = confirm_limit(fall, functools.partial(compute_pattern, rise), tolerance)
    for side, limit in enumerate([fall, rise]):
        if limit != widest_limits[side]:
            ranges[is_pumped, side] = equations.heads[is_pumped] + limit
    return ranges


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
