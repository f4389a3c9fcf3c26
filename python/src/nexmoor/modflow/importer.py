"""Converts a model's equations to the units, signs and wells of the irrigation workflow."""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy
import scipy
from numpy.typing import NDArray

from .aquifer import Aquifer, Source, WellRow
from .equations import Equations, find_library
from .errors import ModflowError
from .model import FlowModel, Well
from .transient_range import TransientCheck
from .valid_range import (
    PROBE_RISE_M,
    Vector,
    compute_boundary_ranges,
    compute_cell_ranges,
    compute_condensed_changes,
    compute_dry_heads,
    compute_stage_ranges,
    compute_well_ranges,
    intersect_ranges,
)

MAX_ROWS_PER_DEVICE = 64
"""A larger model is condensed by default, since the planner factors the rows of up to 24 devices densely."""
MIN_RANGE_FRACTION = 1e-6
"""A valid range that is narrower than this fraction of the tolerance is a point within rounding."""


def locate_wells(model: FlowModel, equations: Equations, wells: Iterable[Well]) -> list[WellRow]:
    """Returns each device's share at each row."""
    rows = {int(equations.nodes[row]): int(row) for row in numpy.flatnonzero(~equations.is_dry)}
    shares: dict[tuple[Hashable, int], float] = defaultdict(float)
    for well in wells:
        node = model.find_node(well)
        if node not in rows:
            raise ModflowError(
                f"{well} is in cell {model.get_cell(node)}, which is inactive, dry or constant-head"
            )
        shares[well.device, rows[node]] += well.share
    if not shares:
        raise ModflowError("wells is empty; expected a well for each device")
    return [WellRow(device, row, share) for (device, row), share in shares.items()]


def check_shares(wells: Iterable[WellRow]) -> None:
    shares_by_device = defaultdict(list)
    for well in wells:
        shares_by_device[well.device].append(well.share)
    for device, shares in shares_by_device.items():
        if min(shares) < 0 or not (sum(shares) == 0 or math.isclose(sum(shares), 1)):
            raise ModflowError(
                f"the shares of device {device!r} are {shares}; expected non-negative shares that add up to 1 or 0"
            )


def check_transient_model(model: FlowModel, equations: Equations, condense: bool | None) -> None:
    if condense:
        raise ModflowError("condense is True, but a transient aquifer needs the storage of every cell")
    if model.has_compaction():
        raise ModflowError("transient is True, but the storage of the CSUB package is not supported")
    if package_type := model.find_changing_package():
        raise ModflowError(
            f"transient is True, but the {package_type} package changes the aquifer's properties after the first "
            "time step of stress_period, and the mesh keeps them constant; remove its time series and later periods"
        )
    if not equations.storages.any():
        raise ModflowError("transient is True, but the model has no storage; add a STO package")


def check_boundary_ranges(model: FlowModel, equations: Equations, ranges: Vector, tolerance: float) -> None:
    if len(rows := numpy.flatnonzero(ranges[:, 1] - ranges[:, 0] < MIN_RANGE_FRACTION * tolerance)):
        raise ModflowError(
            f"the head {equations.heads[rows[0]]:g} of cell {model.get_cell(equations.nodes[rows[0]])} has no valid range, "
            "so no head would settle: its boundary changes its conductance at that head, as a drain does within its "
            "AUXDEPTHNAME depth, and such boundaries are the aquifer's only outlet; remove that depth, or use GHB there"
        )


def check_start_heads(model: FlowModel, equations: Equations, ranges: Vector) -> None:
    heads, (minimums, maximums) = equations.start_heads, ranges.T
    if len(rows := numpy.flatnonzero((heads < minimums) | (heads > maximums))):
        raise ModflowError(
            f"cell {model.get_cell(equations.nodes[rows[0]])} starts at the head {heads[rows[0]]:g}, outside its "
            f"valid range from {minimums[rows[0]]:g} to {maximums[rows[0]]:g}; shorten the first time step of "
            "stress_period, or import a steady stress period"
        )


def condense_system(
    matrix: Any, inflows: Vector, ranges: Vector, kept_rows: NDArray[numpy.int_]
) -> tuple[Any, Vector, Vector]:
    """Eliminates all rows but `kept_rows`, whose solution is unchanged (a Schur complement).

    `ranges` are relative to the heads of the linearization. Those of the kept rows shrink until they imply the others.
    """
    other_rows = numpy.setdiff1d(numpy.arange(len(inflows)), kept_rows)
    factors = scipy.sparse.linalg.splu(matrix[other_rows][:, other_rows].tocsc())
    coupling, columns = matrix[kept_rows][:, other_rows], matrix[other_rows][:, kept_rows].tocsc()

    def list_responses() -> Iterator[Vector]:
        return (-factors.solve(columns[:, [index]].toarray().ravel()) for index in range(len(kept_rows)))

    complement = matrix[kept_rows][:, kept_rows].toarray()
    complement += numpy.column_stack([coupling @ responses for responses in list_responses()])
    changes = compute_condensed_changes(abs(ranges[other_rows]), list_responses)
    return (
        scipy.sparse.csr_array(complement),
        inflows[kept_rows] - coupling @ factors.solve(inflows[other_rows]),
        intersect_ranges(ranges[kept_rows], changes * [-1, 1]),
    )


def import_model(
    simulation_directory: str | Path,
    wells: Iterable[Well],
    *,
    stress_period: int = 0,
    transient: bool = False,
    period_s: float = 300.0,
    length_unit: str | None = None,
    time_unit: str | None = None,
    replace_wells: bool = True,
    condense: bool | None = None,
    max_thickness_change: float = 0.15,
    boundary_tolerance_m: float = 0.05,
    head_tolerance_m: float | None = None,
    library: str | Path | None = None,
) -> Aquifer:
    """Imports the first time step of `stress_period`, from 0, linearized at MODFLOW's solution.

    With `transient`, each cycle is a time step with the model's storage, from the heads at the start of a transient
    `stress_period` or from the solution of a steady one. Runs of many time steps confirm its valid heads.
    `period_s` is the workflow's cycle length, in which each allocation is pumped. `length_unit` and `time_unit`
    are for a model that declares none. With `replace_wells`, the allocations replace the model's own extraction
    in the cells where devices pump, and otherwise add to it. `condense` keeps only the rows of the wells' cells;
    by default, a model is condensed if it is large and that makes it smaller. `library` is the path of libmf6.
    The heads are valid while no saturated thickness changes by more than the fraction `max_thickness_change`, and
    neither the boundaries' changes of state nor the changes of stage would move any head by more than
    `boundary_tolerance_m`. With convertible cells or CSUB, they also end where a run of MODFLOW finds a well's head
    off by `head_tolerance_m`, which such a model needs. Answers repeat the tolerance that applies.
    """
    if not 0 < period_s < math.inf:
        raise ModflowError(f"period_s is {period_s}; expected a finite number above 0")
    if not 0 < max_thickness_change < 0.5:
        raise ModflowError(
            f"max_thickness_change is {max_thickness_change}; expected a fraction above 0 and below 0.5, "
            "at which the cell is dry"
        )
    for name, value in ("boundary_tolerance_m", boundary_tolerance_m), ("head_tolerance_m", head_tolerance_m):
        if value is not None and not 0 < value < math.inf:
            raise ModflowError(f"{name} is {value}; expected a finite number above 0")
    model = FlowModel(Path(simulation_directory), find_library(library), stress_period)
    unit_length_m = model.get_unit_length_m(length_unit)
    unit_flow_m3 = unit_length_m**3 * period_s / model.get_unit_time_s(time_unit)
    equations = model.compute_equations({})
    well_rows = locate_wells(model, equations, wells)
    check_shares(well_rows)

    rows = numpy.arange(len(equations.nodes))
    is_pumped = numpy.isin(rows, [well.row for well in well_rows if well.share > 0])
    is_replaced = is_pumped & replace_wells
    if len(mover_nodes := equations.nodes[is_replaced & equations.has_mover_well]):
        raise ModflowError(
            f"the well in cell {model.get_cell(mover_nodes[0])} is in a WEL package with MOVER, and its return flow "
            "would not follow the allocation; move it to a package without MOVER, or pass replace_wells=False"
        )
    replaced_pumping_m3 = unit_flow_m3 * equations.pumping_rates * is_replaced
    if transient:
        check_transient_model(model, equations, condense)
    system = model.compute_steady_equations() if transient else equations
    equations = replace(equations, has_convertible_storage=system.has_convertible_storage)
    matrix = unit_flow_m3 / unit_length_m * system.matrix
    recharge = unit_flow_m3 * system.inflows + replaced_pumping_m3

    kept_rows = numpy.unique([well.row for well in well_rows])
    has_well = numpy.isin(rows, kept_rows) | (equations.pumping_rates > 0)
    is_nonlinear = (
        model.has_compaction() or (equations.is_convertible | equations.has_convertible_storage).any()
    )
    if is_nonlinear and head_tolerance_m is None:
        raise ModflowError(
            "the model has convertible cells or CSUB, so the mesh's linear system only approximates its heads; pass "
            "head_tolerance_m, the largest difference from MODFLOW that you accept, such as 0.1"
        )
    head_tolerance = (head_tolerance_m or math.inf) / unit_length_m
    boundary_ranges = compute_boundary_ranges(equations, boundary_tolerance_m / unit_length_m)
    check_boundary_ranges(model, equations, boundary_ranges, boundary_tolerance_m / unit_length_m)
    ranges = intersect_ranges(
        compute_cell_ranges(
            equations, has_well, model.get_cells_per_layer(), max_thickness_change, head_tolerance
        ),
        boundary_ranges,
    )
    stage_ranges = compute_stage_ranges(
        equations,
        is_pumped,
        ranges,
        model.compute_equations,
        PROBE_RISE_M / unit_length_m,
        boundary_tolerance_m / unit_length_m,
    )
    ranges = intersect_ranges(ranges, stage_ranges)
    if not is_nonlinear:
        has_boundary = numpy.isfinite(intersect_ranges(boundary_ranges, stage_ranges)).any()
        has_boundary |= transient and (model.has_varying_storage() or equations.has_routed_flow.any())
        head_tolerance_m = boundary_tolerance_m if has_boundary else None
    else:
        well_ranges = compute_well_ranges(
            equations,
            is_pumped,
            numpy.isin(rows, kept_rows),
            equations.pumping_rates * is_replaced,
            ranges,
            model.compute_equations,
            head_tolerance,
        )
        ranges = intersect_ranges(ranges, well_ranges)
    if transient:
        check_start_heads(model, equations, ranges)
        check = TransientCheck(
            system,
            is_pumped,
            numpy.isin(rows, kept_rows),
            equations.pumping_rates * is_replaced,
            ranges,
            period_s / model.get_unit_time_s(time_unit),
            model.compute_stepped_heads,
        )
        confirmed_ranges = check.confirm_ranges(head_tolerance_m or boundary_tolerance_m, unit_length_m)
        if head_tolerance_m is None and (confirmed_ranges != ranges).any():
            head_tolerance_m = boundary_tolerance_m
        ranges = confirmed_ranges
    elif condense is None:
        device_count = len({well.device for well in well_rows})
        condense = len(rows) > MAX_ROWS_PER_DEVICE * device_count and len(kept_rows) ** 2 < matrix.nnz
    if condense and len(kept_rows) < len(rows):
        heads = equations.heads[:, None]
        matrix, recharge, changes = condense_system(matrix, recharge, ranges - heads, kept_rows)
        rows, ranges = kept_rows, heads[kept_rows] + changes
    return Aquifer(
        matrix,
        recharge,
        [model.get_cell(node) for node in equations.nodes[rows]],
        [well._replace(row=int(rows.searchsorted(well.row))) for well in well_rows],
        unit_length_m * ranges,
        float(period_s),
        head_tolerance_m,
        unit_length_m**2 * equations.storages if transient else None,
        unit_length_m * equations.start_heads if transient else None,
        unit_length_m * numpy.minimum(compute_dry_heads(equations, model.get_cells_per_layer()), ranges[:, 0])
        if transient
        else None,
        Source(
            model,
            equations.nodes[rows],
            equations.nodes[equations.is_dry],
            replaced_pumping_m3[rows],
            unit_length_m,
            unit_flow_m3,
        ),
    )
