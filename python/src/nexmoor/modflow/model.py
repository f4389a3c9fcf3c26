"""A MODFLOW 6 flow model. It runs as a temporary copy, so its own files are only read."""

import tempfile
from collections.abc import Hashable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import flopy
import numpy
from numpy.typing import NDArray

from .equations import Equations, build_equations, run_worker
from .errors import ModflowError
from .input_files import InputFiles
from .worker import STEPS_FILE_NAME

METERS_BY_UNIT = {"meters": 1.0, "feet": 0.3048, "centimeters": 0.01}
SECONDS_BY_UNIT = {"seconds": 1.0, "minutes": 60.0, "hours": 3600.0, "days": 86400.0, "years": 31557600.0}
LENGTH_UNITS = (None, "feet", "meters", "centimeters")
"""Indexed by MODFLOW's LENUNI."""
TIME_UNITS = (None, "seconds", "minutes", "hours", "days", "years")
"""Indexed by MODFLOW's ITMUNI."""


@dataclass(frozen=True)
class Well:
    """A position at which `device` withdraws `share` of its allocation.

    `x` and `y` are in the model's world coordinates, with its origin and rotation. `layer` counts from 0, and is
    required if the model has several.
    """

    device: Hashable
    x: float
    y: float
    layer: int | None = None
    share: float = 1.0


def get_unit_factor(
    argument: str, given: str | None, declared: str | None, factors: Mapping[str, float]
) -> float:
    """Returns the factor of the unit that the model has `declared`, or else of the one `given` as `argument`."""
    if declared in factors and given not in (None, declared):
        raise ModflowError(f"{argument} is {given!r}, but the model declares {declared!r}")
    if (unit := given or declared) is None or unit not in factors:
        raise ModflowError(
            f"the model declares no {argument}; pass {argument} as one of {', '.join(factors)}"
        )
    return factors[unit]


def build_grid(arrays: Mapping[str, Any]) -> Any:
    """Returns flopy's grid for the arrays that grid_worker.py saves."""
    shape = tuple(map(int, arrays["MSHAPE"]))
    options = {"xoff": arrays["XORIGIN"][0], "yoff": arrays["YORIGIN"][0], "angrot": arrays["ANGROT"][0]}
    if "DELR" in arrays:
        return flopy.discretization.StructuredGrid(arrays["DELC"], arrays["DELR"], nlay=shape[0], **options)
    vertices = [[index, x, y] for index, (x, y) in enumerate(arrays["VERTICES"])]
    polygons = numpy.split(arrays["JAVERT"] - 1, arrays["IAVERT"][1:-1] - 1)
    cells = [
        [index, x, y, len(polygon), *polygon]
        for index, ((x, y), polygon) in enumerate(zip(arrays["CELLXY"], polygons, strict=True))
    ]
    return flopy.discretization.VertexGrid(vertices, cells, nlay=shape[0], ncpl=shape[1], **options)


class FlowModel:
    """The only groundwater flow model of a simulation, in the first time step of one stress period."""

    def __init__(self, directory: Path, library: Path, stress_period: int) -> None:
        if not (directory / "mfsim.nam").is_file():
            raise ModflowError(
                f"{directory} has no mfsim.nam; expected the directory of a MODFLOW 6 simulation"
            )
        self._files, self._library, self._stress_period = (
            InputFiles(directory.resolve()),
            library,
            stress_period,
        )
        for package_type, replacement in (("DISU", "DIS or DISV"), ("MAW", "WEL")):
            if f"{package_type}6" in self._files.package_types:
                raise ModflowError(f"the {package_type} package is not supported; use {replacement}")
        grid_type = "DISV6" if "DISV6" in self._files.package_types else "DIS6"
        arrays = self._run_copy("grid_worker.py", grid_type, {}, 0)
        period_count = int(arrays["NPER"][0])
        if stress_period not in range(period_count):
            raise ModflowError(f"stress_period is {stress_period}; expected 0 to {period_count - 1}")
        self._grid = build_grid(arrays)
        self._length_unit, self._time_unit = (
            LENGTH_UNITS[arrays["LENUNI"][0]],
            TIME_UNITS[arrays["ITMUNI"][0]],
        )

    def _run_copy(
        self,
        script_name: str,
        argument: object,
        added_inflows: Mapping[int, float],
        stress_period: int,
        steps: Mapping[str, Any] | None = None,
    ) -> dict[str, Any]:
        with tempfile.TemporaryDirectory(prefix="nexmoor-") as directory_name:
            directory = Path(directory_name).resolve()
            wells = [(self.get_cell(node), inflow) for node, inflow in added_inflows.items()]
            self._files.write_directory(directory, wells, stress_period)
            if steps is not None:
                self._files.write_frozen_periods(directory, stress_period)
                numpy.savez(directory / STEPS_FILE_NAME, **steps)
            return run_worker(script_name, directory, self._library, self._files.model_name, argument)

    def get_unit_length_m(self, length_unit: str | None) -> float:
        return get_unit_factor("length_unit", length_unit, self._length_unit, METERS_BY_UNIT)

    def get_unit_time_s(self, time_unit: str | None) -> float:
        return get_unit_factor("time_unit", time_unit, self._time_unit, SECONDS_BY_UNIT)

    def get_cell(self, node: int) -> tuple[int, ...]:
        """Returns flopy's cell id of `node`."""
        return tuple(map(int, numpy.unravel_index(node, self._grid.shape)))

    def has_compaction(self) -> bool:
        return "CSUB6" in self._files.package_types

    def has_varying_storage(self) -> bool:
        return self._files.has_file_type("TVS6")

    def find_changing_package(self) -> str | None:
        """Returns TVS or TVK if that package changes the aquifer's properties after the imported time step."""
        return self._files.find_changing_package(self._stress_period)

    def get_cells_per_layer(self) -> int:
        return int(self._grid.ncpl)

    def find_node(self, well: Well) -> int:
        """Returns the node number, from 0, of the cell that contains `well`."""
        layer = 0 if well.layer is None and self._grid.nlay == 1 else well.layer
        if layer is None or layer not in range(self._grid.nlay):
            raise ModflowError(f"the layer of {well} must be from 0 to {self._grid.nlay - 1}")
        indexes = numpy.ravel(self._grid.intersect(well.x, well.y, forgive=True))
        if not numpy.isfinite([well.x, well.y, *indexes]).all():
            raise ModflowError(
                "{} is outside the grid, which lies within x {:.0f} to {:.0f} and y {:.0f} to {:.0f}".format(
                    well, *self._grid.extent
                )
            )
        return int(numpy.ravel_multi_index([int(index) for index in (layer, *indexes)], self._grid.shape))

    def compute_equations(self, added_inflows: Mapping[int, float]) -> Equations:
        """Runs the model with `added_inflows`, by node number, from the start of the stress period."""
        period = self._stress_period
        return build_equations(self._run_copy("worker.py", period, added_inflows, period))

    def compute_steady_equations(self) -> Equations:
        """Returns the equations of `compute_equations` without their storage term."""
        period = self._stress_period
        return build_equations(self._run_copy("worker.py", f"{period},steady", {}, period))

    def compute_stepped_heads(
        self, nodes: NDArray[numpy.int_], durations: NDArray[numpy.float64], inflows: NDArray[numpy.float64]
    ) -> NDArray[numpy.float64]:
        """Returns the heads of `nodes` after each transient time step, under the boundaries of the imported one.

        Each step has one of `durations`, and adds a row of `inflows` at `nodes`. The first begins at `start_heads`.
        """
        period, steps = self._stress_period, {"durations": durations, "inflows": inflows}
        arrays = self._run_copy(
            "worker.py", f"{period},steps", dict.fromkeys(nodes.tolist(), 0.0), period, steps
        )
        return numpy.asarray(arrays["heads"][:, arrays["nodes"].searchsorted(nodes)])
