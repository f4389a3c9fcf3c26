"""Runs a simulation in MODFLOW's shared library, and saves the equations of one time step or the heads of many.

This is a process of its own because the library exits on an input error.
Usage: worker.py LIBRARY OUTPUT_PATH MODEL STRESS_PERIOD[,steady|,steps], in the simulation's directory. With `steady`,
the saved equations lack the aquifer's storage term. With `steps`, it saves the heads after the time steps of steps.npz.
"""

import itertools
import sys
from collections.abc import Iterator
from typing import Any

import numpy
import scipy
from xmipy import XmiWrapper

RESERVED_ITERATION_COUNT = 32
"""The outer iterations that only formulate the equations, after the time step has converged."""
HEAD_STEP = 1e-5
ADDED_PACKAGE_NAME = "nexmoor_wells"
STEPS_FILE_NAME = "steps.npz"
"""Has `durations`, and for each of those a row of `inflows` with a rate for each entry of the added package."""
BOUNDARY_TYPES = ("WEL", "RIV", "DRN", "EVT", "SFR", "LAK", "UZF")
"""The packages whose flow is not linear in the head."""
ROUTING_TYPES = ("SFR", "LAK", "UZF")
"""The packages that solve for stages or water contents of their own."""


def advance_to_period(modflow: XmiWrapper, solution_id: int, stress_period: int) -> None:
    """Solves the prepared time step and its successors, until the first one of `stress_period` is prepared."""
    # A stress period may have a length of 0, so the time does not identify it.
    while (period := modflow.get_value("TDIS/KPER")[0] - 1) < stress_period:
        modflow.do_time_step()
        if not modflow.get_value(f"SLN_{solution_id}/ICNVG")[0]:
            sys.exit(
                f"time step {modflow.get_value('TDIS/KSTP')[0]} of stress period {period} did not converge"
            )
        modflow.finalize_time_step()
        modflow.prepare_time_step(0)


def iterate_to_convergence(modflow: XmiWrapper, solution_id: int, stress_period: int) -> None:
    iteration_count = int(modflow.get_value(f"SLN_{solution_id}/MXITER")[0]) - RESERVED_ITERATION_COUNT
    if not any(modflow.solve(solution_id) for _ in range(iteration_count)):
        sys.exit(f"stress period {stress_period} did not converge in {iteration_count} outer iterations")


def solve_time_step(modflow: XmiWrapper, solution_id: int, stress_period: int) -> None:
    """Solves the prepared time step, and leaves its equations formulated at the solution."""
    modflow.prepare_solve(solution_id)
    iterate_to_convergence(modflow, solution_id, stress_period)
    # Pseudo-transient continuation would add a term to the diagonal.
    modflow.get_value_ptr(f"SLN_{solution_id}/IALLOWPTC")[0] = 0
    modflow.solve(solution_id)


def color_nodes(matrix: Any) -> Any:
    """Returns a number for each node that differs from those of its neighbors."""
    colors = [-1] * matrix.shape[0]
    for node, neighbors in enumerate(numpy.split(matrix.indices, matrix.indptr[1:-1])):
        used_colors = {colors[neighbor] for neighbor in neighbors}
        colors[node] = next(color for color in itertools.count() if color not in used_colors)
    return numpy.array(colors)


def compute_thickness_terms(modflow: XmiWrapper, model: str, solution: str, matrix: Any, heads: Any) -> Any:
    """Returns what the derivative of the flows adds to `matrix` because the conductances follow the heads.

    The differences are taken in MODFLOW's own formulation, so they cover its averaging and barriers.
    """
    # A symmetric solver would move the conductances to constant heads out of the matrix.
    for name in ("ISYMMETRIC", "NUMTRACK"):
        modflow.get_value_ptr(f"{solution}/{name}")[0] = 0
    is_unknown = modflow.get_value(f"{model}/IBOUND") > 0

    def formulate_matrix(is_raised: Any) -> Any:
        modflow.get_value_ptr(f"{model}/X")[:] = heads + HEAD_STEP * (is_raised & is_unknown)
        modflow.solve(int(modflow.get_value(f"{model}/IDSOLN")[0]))
        return modflow.get_value(f"{solution}/AMAT")

    rows, columns = numpy.repeat(numpy.arange(len(heads)), numpy.diff(matrix.indptr)), matrix.indices
    conductances, colors = formulate_matrix(False), color_nodes(matrix)
    slopes = numpy.zeros((2, len(rows)))
    for color in range(colors.max() + 1):
        differences = (formulate_matrix(colors == color) - conductances) / HEAD_STEP
        slopes += differences * (colors[[rows, columns]] == color)
    is_connection = (rows != columns) & (conductances > 0)
    own_terms, neighbor_terms = slopes * numpy.where(is_connection, heads[columns] - heads[rows], 0)
    # A higher head must not draw more water from a neighbor, or the Jacobi methods would refuse the matrix.
    limits = conductances.clip(min=0)
    terms = scipy.sparse.csr_array((numpy.maximum(neighbor_terms, -limits), (rows, columns)), matrix.shape)
    return terms + scipy.sparse.diags_array(numpy.bincount(rows, numpy.minimum(own_terms, limits)))


def read_system(modflow: XmiWrapper, model: str, solution: str, heads: Any) -> dict[str, Any]:
    """Returns the equations' tangent at `heads`. It overwrites the library's state."""
    values, columns, row_offsets, right_hand_side = (
        modflow.get_value(f"{solution}/{name}") for name in ("AMAT", "JA", "IA", "RHS")
    )
    matrix = scipy.sparse.csr_array((values, columns - 1, row_offsets - 1))
    has_newton, has_xt3d = (modflow.get_value(f"{model}/NPF/{name}")[0] for name in ("INEWTON", "IXT3D"))
    if modflow.get_value(f"{model}/NPF/ICELLTYPE").any() and not has_newton and not has_xt3d:
        terms = compute_thickness_terms(modflow, model, solution, matrix, heads)
        matrix, right_hand_side = matrix + terms, right_hand_side + terms @ heads
    return {
        "values": matrix.data,
        "columns": matrix.indices,
        "row_offsets": matrix.indptr,
        "right_hand_side": right_hand_side,
    }


class Boundary:
    """The entries of one boundary package."""

    def __init__(self, modflow: XmiWrapper, model: str, path: str) -> None:
        self._modflow, self._model, self._path = modflow, model, path
        self.package_type = self._read_scalar("PACKAGE_TYPE")
        self.is_routed = self.package_type in ROUTING_TYPES or self._read_scalar("IMOVER") != 0
        nodes = modflow.get_value(f"{self._path}/NODELIST")[: self._read_scalar("NBOUND")]
        self._indexes = numpy.flatnonzero(nodes > 0)
        self.rows = nodes[self._indexes] - 1

    def _read_scalar(self, name: str) -> Any:
        return self._modflow.get_value(f"{self._path}/{name}")[0]

    def read_entries(self, name: str) -> Any:
        return self._modflow.get_value(f"{self._path}/{name}")[self._indexes]

    def list_transitions(self) -> Iterator[tuple[Any, Any, Any]]:
        """Yields the heads over which the flow changes its slope: the start, the length, and the entries that it does."""
        read = self.read_entries
        match self.package_type:
            case "RIV":
                yield read("RBOT"), 0, read("COND") != 0
            case "DRN":
                column = self._read_scalar("IAUXDDRNCOL")
                yield read("ELEV"), read("AUXVAR_IDM")[:, column - 1] if column else 0, read("COND") != 0
            case "EVT":
                for fraction in (0, 1, *(read("PXDP").T if self._read_scalar("NSEG") > 1 else ())):
                    yield read("SURFACE") - fraction * read("DEPTH"), 0, read("RATE") != 0
            case "WEL" if self._read_scalar("IFLOWRED"):
                tops, bottoms, cell_types = (
                    self._modflow.get_value(f"{self._model}/{name}")[self.rows]
                    for name in ("DIS/TOP", "DIS/BOT", "NPF/ICELLTYPE")
                )
                lengths = 1 if self._read_scalar("IFLOWREDLEN") else tops - bottoms
                yield bottoms, self._read_scalar("FLOWRED") * lengths, (cell_types != 0) & (read("Q") < 0)
            case "SFR":
                yield read("STRTOP") - read("BTHICK"), 0, True
            case "LAK":
                yield read("BELEV"), 0, True
            case "UZF":
                yield read("LANDTOP"), read("SURFDEP"), True
                if self._read_scalar("IGWETFLAG"):
                    yield read("LANDTOP") - read("EXTDP"), 0, read("PET") != 0


def list_boundaries(modflow: XmiWrapper, model: str) -> list[Boundary]:
    """Returns the model's boundary packages, under the names that MODFLOW has assigned."""
    variables = (address.rpartition("/") for address in modflow.get_input_var_names())
    paths = (path for path, _, name in variables if name == "IMOVER" and path.startswith(f"{model}/"))
    return [Boundary(modflow, model, path) for path in paths]


def summarize_routed_flows(boundaries: list[Boundary], heads: Any) -> dict[str, Any]:
    """Returns the fields of `Equations` that follow from the packages whose water flows on to other cells."""
    is_routed, slopes, offsets = (
        numpy.zeros(len(heads), bool),
        numpy.zeros(len(heads)),
        numpy.zeros(len(heads)),
    )
    for boundary in (boundary for boundary in boundaries if boundary.is_routed and len(boundary.rows)):
        is_routed[boundary.rows] = True
        numpy.add.at(slopes, boundary.rows, boundary.read_entries("HCOF"))
        numpy.add.at(offsets, boundary.rows, boundary.read_entries("RHS"))
    return {"has_routed_flow": is_routed, "routed_inflows": slopes * heads - offsets, "routed_slopes": slopes}


def summarize_boundaries(boundaries: list[Boundary], heads: Any) -> dict[str, Any]:
    """Returns the fields of `Equations` that follow from the boundary packages."""
    pumping_rates, conductances = numpy.zeros(len(heads)), numpy.zeros(len(heads))
    minimums, maximums = numpy.full(len(heads), -numpy.inf), numpy.full(len(heads), numpy.inf)
    has_mover_well = numpy.zeros(len(heads), bool)
    for boundary in boundaries:
        if boundary.package_type not in BOUNDARY_TYPES or not len(boundary.rows):
            continue
        rows, own_heads = boundary.rows, heads[boundary.rows]
        numpy.add.at(conductances, rows, abs(boundary.read_entries("HCOF")))
        if boundary.package_type == "WEL":
            numpy.add.at(pumping_rates, rows, boundary.read_entries("RHS").clip(min=0))
            has_mover_well[rows] |= boundary.is_routed
        for starts, lengths, is_active in boundary.list_transitions():
            lows, highs = numpy.sort([starts, starts + lengths], axis=0)
            nearest = own_heads.clip(lows, highs)
            numpy.maximum.at(minimums, rows, numpy.where(is_active & (own_heads > lows), nearest, -numpy.inf))
            numpy.minimum.at(
                maximums, rows, numpy.where(is_active & (own_heads <= highs), nearest, numpy.inf)
            )
    return {
        "pumping_rates": pumping_rates,
        "has_mover_well": has_mover_well,
        "boundary_conductances": conductances,
        "boundary_ranges": numpy.column_stack([minimums, maximums]),
    }


def compute_storages(modflow: XmiWrapper, model: str, heads: Any) -> Any:
    """Returns the volume that each cell releases per unit of a fall from `heads`."""
    if not modflow.get_value(f"{model}/INSTO")[0]:
        return numpy.zeros(len(heads))
    tops, bottoms, areas, specific_storages, yields, cell_types = (
        modflow.get_value(f"{model}/{name}")
        for name in ("DIS/TOP", "DIS/BOT", "DIS/AREA", "STO/SS", "STO/SY", "STO/ICONVERT")
    )
    is_coefficient, is_confined_only = (
        modflow.get_value(f"{model}/STO/{name}")[0] for name in ("ISTOR_COEF", "ICONF_SS")
    )
    elastic = specific_storages * (1 if is_coefficient else tops - bottoms)
    saturations = 0 if is_confined_only else ((heads - bottoms) / (tops - bottoms)).clip(0, 1)
    unconfined = (yields + saturations * elastic) * (heads > bottoms)
    return areas * numpy.where((cell_types != 0) & (heads <= tops), unconfined, elastic)


def list_user_nodes(modflow: XmiWrapper, model: str) -> Any:
    """Returns the grid's node number, from 0, of each element of the library's vectors."""
    node_count = modflow.get_value(f"{model}/DIS/NODES")[0]
    has_all_nodes = modflow.get_value(f"{model}/DIS/NODESUSER")[0] == node_count
    return numpy.arange(node_count) if has_all_nodes else modflow.get_value(f"{model}/DIS/NODEUSER") - 1


def save_steps(
    modflow: XmiWrapper, output_path: str, model: str, solution_id: int, stress_period: int
) -> None:
    """Takes transient time steps under the boundaries of the prepared one, and saves the heads after each."""
    start_time, duration, step_number = map(modflow.get_value_ptr, ("TDIS/TOTIMC", "TDIS/DELT", "TDIS/KSTP"))
    imported_step = start_time[0], duration[0]
    if modflow.get_value(f"{model}/ISS")[0]:
        # UZF sets up its waves only at the start of a transient stress period, so the copy has an empty one.
        advance_to_period(modflow, solution_id, stress_period + 1)
    heads, steps = [], numpy.load(STEPS_FILE_NAME)
    for step_duration, inflows in zip(steps["durations"], steps["inflows"], strict=True):
        # `prepare_solve` advances the heads, stages and water contents, and evaluates the time series.
        start_time[0], duration[0] = imported_step
        modflow.prepare_solve(solution_id)
        duration[0] = step_duration
        modflow.get_value_ptr(f"{model}/{ADDED_PACKAGE_NAME.upper()}/Q")[:] = inflows
        iterate_to_convergence(modflow, solution_id, stress_period)
        modflow.finalize_solve(solution_id)
        heads.append(modflow.get_value(f"{model}/X"))
        # TVS applies its change of the storage in time step 1 only.
        step_number[0] = 2
    numpy.savez(output_path, nodes=list_user_nodes(modflow, model), heads=heads)


def save_equations(
    modflow: XmiWrapper, output_path: str, model: str, solution_id: int, omits_storage: bool
) -> None:
    """Saves the equations of the solved time step. With `omits_storage`, they are for a transient import."""
    heads, has_storage = modflow.get_value(f"{model}/X"), modflow.get_value(f"{model}/INSTO")[0]
    is_transient = has_storage and not modflow.get_value(f"{model}/ISS")[0]
    uses_storage = is_transient or (has_storage and omits_storage)
    storage_types = modflow.get_value(f"{model}/STO/ICONVERT") if uses_storage else numpy.zeros(len(heads))
    storages = compute_storages(modflow, model, heads)
    start_heads = modflow.get_value(f"{model}/XOLD") if is_transient else heads
    if omits_storage:
        # ISS = 1 would also move each lake to its equilibrium, and empty the unsaturated zone.
        modflow.get_value_ptr(f"{model}/INSTO")[0] = 0
        # The library formulates the equations at the current heads, and only then changes those.
        modflow.solve(solution_id)
    boundaries = list_boundaries(modflow, model)
    numpy.savez(
        output_path,
        nodes=list_user_nodes(modflow, model),
        is_unknown=modflow.get_value(f"{model}/IBOUND") > 0,
        heads=heads,
        tops=modflow.get_value(f"{model}/DIS/TOP"),
        bottoms=modflow.get_value(f"{model}/DIS/BOT"),
        is_convertible=modflow.get_value(f"{model}/NPF/ICELLTYPE") != 0,
        has_newton=numpy.full(len(heads), modflow.get_value(f"{model}/NPF/INEWTON")[0] != 0),
        has_convertible_storage=storage_types != 0,
        storages=storages,
        start_heads=start_heads,
        **summarize_boundaries(boundaries, heads),
        **summarize_routed_flows(boundaries, heads),
        **read_system(modflow, model, f"SLN_{solution_id}", heads),
    )


def run_simulation(library: str, output_path: str, model: str, options: str) -> None:
    period_text, _, mode = options.partition(",")
    modflow, stress_period = XmiWrapper(library), int(period_text)
    modflow.initialize()
    solution_id = int(modflow.get_value(f"{model}/IDSOLN")[0])
    modflow.prepare_time_step(0)
    advance_to_period(modflow, solution_id, stress_period)
    if mode == "steps":
        save_steps(modflow, output_path, model, solution_id, stress_period)
    else:
        solve_time_step(modflow, solution_id, stress_period)
        save_equations(modflow, output_path, model, solution_id, mode == "steady")


if __name__ == "__main__":
    run_simulation(*sys.argv[1:])
