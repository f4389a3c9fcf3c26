"""An imported aquifer, its files, and its error against MODFLOW."""

from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy
import scipy
from numpy.typing import NDArray

from ..deployment import Deployment, format_array, format_table
from .model import FlowModel

if TYPE_CHECKING:
    import networkx

RANGE_COLUMNS = ("min_head_m", "max_head_m")
TRANSIENT_COLUMNS = ("storage_m2", "initial_head_m")


class WellRow(NamedTuple):
    """One line of wells.csv, except that `row` counts from 0."""

    device: Hashable
    row: int
    share: float


@dataclass(frozen=True)
class Source:
    """Relates an aquifer's rows and units to its model."""

    model: FlowModel
    nodes: NDArray[numpy.int_]
    dry_nodes: NDArray[numpy.int_]
    """The nodes that are dry with the model's own pumping, and have a row under NEWTON."""
    replaced_pumping_m3: NDArray[numpy.float64]
    unit_length_m: float
    unit_flow_m3: float

    def compute_heads_m(self, withdrawals_m3: NDArray[numpy.float64]) -> NDArray[numpy.float64]:
        """Returns MODFLOW's head at each row, or infinity where the cell has gone dry."""
        inflows = (self.replaced_pumping_m3 - withdrawals_m3) / self.unit_flow_m3
        equations = self.model.compute_equations(
            {int(node): float(inflow) for node, inflow in zip(self.nodes, inflows, strict=True) if inflow}
        )
        is_kept = ~equations.is_dry | numpy.isin(equations.nodes, self.dry_nodes)
        heads = dict(zip(equations.nodes[is_kept], equations.heads[is_kept], strict=True))
        return numpy.array([self.unit_length_m * heads.get(node, numpy.inf) for node in self.nodes])


@dataclass(frozen=True)
class Aquifer:
    """`matrix @ heads = recharge - withdrawals`, with heads in meters and flows in cubic meters per cycle.

    A transient aquifer adds `storage_m2 * (heads - previous heads)` to the left-hand side.
    """

    matrix: Any
    recharge: NDArray[numpy.float64] = field(repr=False)
    cells: list[tuple[int, ...]] = field(repr=False)
    """flopy's cell id of each row."""
    wells: list[WellRow] = field(repr=False)
    valid_heads_m: NDArray[numpy.float64] = field(repr=False)
    """The minimum and the maximum head of each row. While any head is outside them, all heads are partial."""
    period_s: float
    head_tolerance_m: float | None
    """By how much a valid head may differ from MODFLOW's, or None if the model is linear."""
    storage_m2: NDArray[numpy.float64] | None = field(repr=False)
    """The volume that each row releases per meter of fall, if the aquifer is transient."""
    initial_heads_m: NDArray[numpy.float64] | None = field(repr=False)
    """The heads of a transient aquifer before its first cycle."""
    dry_heads_m: NDArray[numpy.float64] | None = field(repr=False)
    """Once a transient aquifer has been below one of these, its heads are partial until the operator sets them."""
    _source: Source = field(repr=False)

    @property
    def replaced_pumping_m3(self) -> dict[tuple[int, ...], float]:
        """The model's own extraction per cycle in each cell where the devices' allocations replace it."""
        volumes = zip(self.cells, self._source.replaced_pumping_m3, strict=True)
        return {cell: float(volume) for cell, volume in volumes if volume}

    def _compute_withdrawals_m3(self, allocations_m3: Mapping[Any, float]) -> NDArray[numpy.float64]:
        if unknown_devices := allocations_m3.keys() - {well.device for well in self.wells}:
            raise ValueError(f"allocations_m3 names the device {unknown_devices.pop()!r}, which has no well")
        withdrawals = numpy.zeros(len(self.cells))
        for well in self.wells:
            withdrawals[well.row] += well.share * allocations_m3.get(well.device, 0.0)
        return withdrawals

    def compute_heads_m(
        self, allocations_m3: Mapping[Any, float], previous_heads_m: NDArray[numpy.float64] | None = None
    ) -> NDArray[numpy.float64]:
        """Returns the head at each row, as the mesh computes it from each device's allocation per cycle.

        A transient aquifer takes one step from `previous_heads_m`, by default the initial heads.
        """
        matrix, inflows = self.matrix, self.recharge - self._compute_withdrawals_m3(allocations_m3)
        if self.storage_m2 is not None and self.initial_heads_m is not None:
            matrix = matrix + scipy.sparse.diags_array(self.storage_m2)
            inflows += self.storage_m2 * (
                self.initial_heads_m if previous_heads_m is None else previous_heads_m
            )
        elif previous_heads_m is not None:
            raise ValueError("previous_heads_m is set, but the aquifer was imported without transient=True")
        return numpy.asarray(scipy.sparse.linalg.spsolve(matrix, inflows))

    def is_in_range(self, allocations_m3: Mapping[Any, float]) -> bool:
        """Returns whether the mesh would settle the heads for these allocations."""
        heads_m, (minimums, maximums) = self.compute_heads_m(allocations_m3), self.valid_heads_m.T
        return bool(((minimums <= heads_m) & (heads_m <= maximums)).all())

    def measure_error_m(self, allocations_m3: Mapping[Any, float]) -> float:
        """Runs MODFLOW with these allocations, and returns the largest difference from `compute_heads_m`."""
        if self.storage_m2 is not None:
            raise ValueError(
                "the aquifer is transient; measure the error of an import without transient=True"
            )
        expected = self._source.compute_heads_m(self._compute_withdrawals_m3(allocations_m3))
        return float(numpy.abs(self.compute_heads_m(allocations_m3) - expected).max())

    def format_files(self) -> dict[str, bytes]:
        """Returns the content of aquifer.mtx, recharge.csv and wells.csv."""
        recharges = map(self._format_row, range(len(self.cells)))
        wells = ({"node_id": well.device, "row": well.row + 1, "share": well.share} for well in self.wells)
        transient_columns = () if self.storage_m2 is None else (*TRANSIENT_COLUMNS, "dry_head_m")
        return {
            "aquifer.mtx": format_array(self.matrix, f" nexmoor format_version=1 period_s={self.period_s}"),
            "recharge.csv": format_table(
                ["row", "recharge", "period_s", "head_tolerance_m", *RANGE_COLUMNS, *transient_columns],
                recharges,
            ),
            "wells.csv": format_table(["node_id", "row", "share"], wells),
        }

    def _format_row(self, row: int) -> dict[str, object]:
        limits = zip(RANGE_COLUMNS, self.valid_heads_m[row], strict=True)
        cells = {column: float(limit) for column, limit in limits if numpy.isfinite(limit)}
        if self.storage_m2 is not None and self.initial_heads_m is not None:
            values = float(self.storage_m2[row]), float(self.initial_heads_m[row])
            cells |= zip(TRANSIENT_COLUMNS, values, strict=True)
        if self.dry_heads_m is not None and numpy.isfinite(self.dry_heads_m[row]):
            cells["dry_head_m"] = float(self.dry_heads_m[row])
        if self.head_tolerance_m is not None:
            cells["head_tolerance_m"] = float(self.head_tolerance_m)
        return {"row": row + 1, "recharge": float(self.recharge[row]), "period_s": self.period_s, **cells}

    def write_directory(self, directory: str | Path) -> None:
        """Writes the files of `format_files`, which `nexmoor plan` reads beside nodes.csv and links.csv."""
        Path(directory).mkdir(parents=True, exist_ok=True)
        for name, content in self.format_files().items():
            Path(directory, name).write_bytes(content)

    def to_deployment(
        self, graph: "networkx.Graph[Any]", *, settings: Mapping[str, str | float] | None = None
    ) -> Deployment:
        """Returns the irrigation workflow on this aquifer, for the devices and links of `graph`."""
        return Deployment(graph, self.format_files(), settings or {})
