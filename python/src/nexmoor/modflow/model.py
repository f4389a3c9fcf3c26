"""A MODFLOW 6 flow model, loaded with flopy. It runs as a temporary copy, so its own files are only read."""

import tempfile
from collections.abc import Hashable, Mapping
from dataclasses import dataclass
from pathlib import Path

import flopy
import numpy

from .equations import Equations, compute_equations
from .errors import ModflowError
from .worker import RESERVED_ITERATION_COUNT

METERS_BY_UNIT = {"meters": 1.0, "feet": 0.3048, "centimeters": 0.01}
SECONDS_BY_UNIT = {"seconds": 1.0, "minutes": 60.0, "hours": 3600.0, "days": 86400.0, "years": 31557600.0}
MIN_OUTER_ITERATION_COUNT = 100
ADDED_PACKAGE_NAME = "nexmoor_wells"
BOUNDARY_TYPES = ("wel", "riv", "drn", "evt", "sfr", "lak", "uzf")
"""The packages whose flow is not linear in the head. flopy appends `a` or `g` if their input is arrays."""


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
    declared = str(declared).lower()
    if declared in factors and given not in (None, declared):
        raise ModflowError(f"{argument} is {given!r}, but the model declares {declared!r}")
    if (given or declared) not in factors:
        raise ModflowError(
            f"the model declares no {argument}; pass {argument} as one of {', '.join(factors)}"
        )
    return factors[given or declared]


class FlowModel:
    """The only groundwater flow model of a simulation, in the first time step of one stress period."""

    def __init__(self, directory: Path, library: Path, stress_period: int) -> None:
        if not (directory / "mfsim.nam").is_file():
            raise ModflowError(
                f"{directory} has no mfsim.nam; expected the directory of a MODFLOW 6 simulation"
            )
        self._simulation = flopy.mf6.MFSimulation.load(sim_ws=directory.resolve(), verbosity_level=0)
        models = [model for model in self._simulation.model_dict.values() if model.model_type == "gwf6"]
        if len(models) != 1:
            raise ModflowError(f"the simulation has {len(models)} groundwater flow models; expected 1")
        self._model, self._library, self._stress_period = models[0], library, stress_period
        for package_type, replacement in (("disu", "DIS or DISV"), ("maw", "WEL")):
            if self._list_package_names(package_type):
                raise ModflowError(f"the {package_type.upper()} package is not supported; use {replacement}")
        period_count = self._simulation.tdis.nper.get_data()
        if stress_period not in range(period_count):
            raise ModflowError(f"stress_period is {stress_period}; expected 0 to {period_count - 1}")
        self._grid = self._model.modelgrid
        self._prepare_copying()

    def _list_package_names(self, package_type: str) -> list[str]:
        return [
            package.package_name
            for package in self._model.packagelist
            if package.package_type == package_type
        ]

    def _make_terms_implicit(self) -> bool:
        """Moves flow terms from the right-hand side into the matrix, and returns whether there were any.

        MODFLOW's solution stays the same. On the right-hand side, those terms would not respond to pumping.
        """
        has_new_terms = False
        for package in self._model.packagelist:
            if package.package_type == "npf" and "RHS" in package.xt3doptions.get_file_entry().upper():
                package.xt3doptions, has_new_terms = True, True
            if package.package_type == "gnc" and package.explicit.get_data():
                package.explicit, has_new_terms = False, True
        return has_new_terms

    def _prepare_copying(self) -> None:
        self._simulation.set_all_data_internal()
        self._simulation.simulation_data.float_precision = 16
        self._simulation.simulation_data.float_characters = 24
        # Output paths may be absolute, so a run could overwrite the model's own results.
        self._model.name_file.list = None
        for name in self._list_package_names("oc"):
            self._model.remove_package(name)
        has_new_terms = self._make_terms_implicit()
        for package in self._simulation.sim_package_list:
            if package.package_type == "ims":
                if has_new_terms:
                    package.linear_acceleration = "bicgstab"
                package.outer_maximum = RESERVED_ITERATION_COUNT + max(
                    package.outer_maximum.get_data() or 0, MIN_OUTER_ITERATION_COUNT
                )

    def get_unit_length_m(self, length_unit: str | None) -> float:
        declared = self._model.get_package("dis").length_units.get_data()
        return get_unit_factor("length_unit", length_unit, declared, METERS_BY_UNIT)

    def get_unit_time_s(self, time_unit: str | None) -> float:
        declared = self._simulation.tdis.time_units.get_data()
        return get_unit_factor("time_unit", time_unit, declared, SECONDS_BY_UNIT)

    def get_cell(self, node: int) -> tuple[int, ...]:
        """Returns flopy's cell id of `node`."""
        return tuple(map(int, numpy.unravel_index(node, self._grid.shape)))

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
        if ADDED_PACKAGE_NAME in self._list_package_names("wel"):
            self._model.remove_package(ADDED_PACKAGE_NAME)
        if added_inflows:
            entries = [(self.get_cell(node), inflow) for node, inflow in added_inflows.items()]
            flopy.mf6.ModflowGwfwel(
                self._model,
                pname=ADDED_PACKAGE_NAME,
                filename=f"{ADDED_PACKAGE_NAME}.wel",
                stress_period_data={self._stress_period: entries},
            )
        with tempfile.TemporaryDirectory(prefix="nexmoor-") as directory_name:
            directory = Path(directory_name).resolve()
            self._simulation.set_sim_path(directory)
            for package in [*self._simulation.sim_package_list, *self._list_model_packages()]:
                if not Path(package.get_file_path()).resolve().is_relative_to(directory):
                    raise ModflowError(
                        f"{package.filename} must be a relative path within the simulation's directory"
                    )
            self._simulation.write_simulation(silent=True)
            packages = [
                f"{package_type}:{name}"
                for package_type in BOUNDARY_TYPES
                for suffix in ("", "a", "g")
                for name in self._list_package_names(package_type + suffix)
            ]
            return compute_equations(
                directory, self._library, self._model.name, self._stress_period, packages
            )

    def _list_model_packages(self) -> list[flopy.mf6.mfpackage.MFPackage]:
        models = self._simulation.model_dict.values()
        return [package for model in models for package in (model.name_file, *model.packagelist)]
