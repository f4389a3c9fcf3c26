"""Transient imports against the mf6 program, over histories of pumping that reach the ends of their valid heads."""

import csv
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import flopy
import numpy
import pytest
from numpy.typing import NDArray
from test_modflow import pytestmark  # noqa: F401

from nexmoor.modflow import Aquifer, ModflowError, Well, import_model

TOLERANCE_M = 0.1
STEP_DAYS, STEP_COUNT = 5, 120
WELL_CELLS = [(1, 6), (3, 7), (5, 6), (3, 5)]
GRID_CELLS = [(row, column) for row in range(7) for column in range(1, 9)]


@dataclass(frozen=True)
class Basin:
    """A model in meters and days, with a constant head of 20 m in its first column."""

    top_m: float = 40.0
    bottoms_m: Any = (-20.0,)
    cell_type: int = 1
    specific_yield: float = 0.15
    has_newton: bool = False
    is_first_period_steady: bool = True
    stress_period: int = 0
    add_packages: Callable[[Any], object] = lambda model: None

    def write_model(self, directory: Path, rates: NDArray[numpy.float64]) -> Any:
        """Writes the stress periods before the import without pumping, and then one for each row of `rates`."""
        simulation = flopy.mf6.MFSimulation(sim_ws=directory, verbosity_level=0)
        first_index, layer = int(self.is_first_period_steady), len(self.bottoms_m) - 1
        periods = [(STEP_DAYS, 1, 1)] * (first_index + len(rates))
        flopy.mf6.ModflowTdis(simulation, nper=len(periods), time_units="days", perioddata=periods)
        options = {"outer_dvclose": 1e-7, "inner_dvclose": 1e-8, "outer_maximum": 300}
        flopy.mf6.ModflowIms(simulation, linear_acceleration="bicgstab", **options)
        model = flopy.mf6.ModflowGwf(simulation, newtonoptions="NEWTON" if self.has_newton else None)
        grid = {"nlay": layer + 1, "nrow": 7, "ncol": 9, "delr": 100, "delc": 100, "length_units": "meters"}
        flopy.mf6.ModflowGwfdis(model, top=self.top_m, botm=list(self.bottoms_m), **grid)
        flopy.mf6.ModflowGwfnpf(model, k=8, k33=1, icelltype=self.cell_type)
        flopy.mf6.ModflowGwfic(model, strt=20)
        states = {"transient": {first_index: True}, **({"steady_state": {0: True}} if first_index else {})}
        flopy.mf6.ModflowGwfsto(model, ss=1e-5, sy=self.specific_yield, iconvert=1, **states)
        flopy.mf6.ModflowGwfchd(model, stress_period_data=[((layer, row, 0), 20) for row in range(7)])
        entries = [
            [((layer, *cell), -rate) for cell, rate in zip(WELL_CELLS, row, strict=True)] for row in rates
        ]
        flopy.mf6.ModflowGwfwel(model, stress_period_data=dict(enumerate(entries, first_index)))
        flopy.mf6.ModflowGwfoc(model, head_filerecord="model.hds", saverecord=[("head", "all")])
        self.add_packages(model)
        simulation.write_simulation(silent=True)
        return model

    def import_aquifer(self, directory: Path) -> Aquifer:
        self.write_model(directory, numpy.zeros((2, len(WELL_CELLS))))
        wells = [
            Well(device, 100 * column + 50, 650 - 100 * row, len(self.bottoms_m) - 1)
            for device, (row, column) in enumerate(WELL_CELLS)
        ]
        options: dict[str, Any] = {"stress_period": self.stress_period, "period_s": STEP_DAYS * 86400}
        return import_model(directory, wells, transient=True, head_tolerance_m=TOLERANCE_M, **options)


def list_valid_heads_m(aquifer: Aquifer, rates: NDArray[numpy.float64]) -> NDArray[numpy.float64]:
    """Returns the wells' heads after each row of `rates`, until some head leaves its range."""
    heads_m, steps, (minimums, maximums) = None, [], aquifer.valid_heads_m.T
    for row in rates:
        heads_m = aquifer.compute_heads_m(dict(enumerate(STEP_DAYS * row)), heads_m)
        if ((heads_m < minimums - 1e-9) | (heads_m > maximums + 1e-9)).any():
            break
        steps.append(heads_m[[well.row for well in aquifer.wells]])
    return numpy.array(steps).reshape(-1, len(WELL_CELLS))


def find_largest_scale(aquifer: Aquifer, pattern: NDArray[numpy.float64]) -> float:
    lower, upper = 0.0, 1e4
    for _ in range(16):
        middle = (lower + upper) / 2
        is_valid = len(list_valid_heads_m(aquifer, middle * pattern)) == len(pattern)
        lower, upper = (middle, upper) if is_valid else (lower, middle)
    return lower


def check_histories(basin: Basin, aquifer: Aquifer, directory: Path, min_fall_m: float) -> None:
    """Pumps evenly and in random seasons, each at the largest rate that stays in range and at three times that."""
    seasons = numpy.random.default_rng(1).random((STEP_COUNT // 20, len(WELL_CELLS))).round()
    for pattern in numpy.ones((STEP_COUNT, len(WELL_CELLS))), seasons.repeat(20, axis=0):
        largest_rates = find_largest_scale(aquifer, pattern) * pattern
        start_head_m = list_valid_heads_m(aquifer, 0 * pattern[:1]).min()
        assert list_valid_heads_m(aquifer, largest_rates).min() < start_head_m - min_fall_m
        for rates in largest_rates, 3 * largest_rates:
            if len(heads_m := list_valid_heads_m(aquifer, rates)):
                model = basin.write_model(directory, rates[: len(heads_m)])
                assert model.simulation.run_simulation(silent=True)[0]
                expected = model.output.head().get_alldata()[
                    -len(heads_m) :, -1, *numpy.transpose(WELL_CELLS)
                ]
                assert abs(heads_m - expected).max() < TOLERANCE_M


def add_unsaturated_zone(model: Any, initial_content: float = 0.1 + 0.15 * 0.001 ** (1 / 3.5)) -> None:
    """The default `initial_content` passes the infiltration."""
    properties = (1, -1, 0.1, 1.0, 0.1, 0.25, initial_content, 3.5)
    flopy.mf6.ModflowGwfuzf(
        model,
        nwavesets=100,
        packagedata=[(index, (0, *cell), *properties) for index, cell in enumerate(GRID_CELLS)],
        perioddata=[(index, 0.001, 0, 0, 0, 0, 0, 0) for index in range(len(GRID_CELLS))],
    )


def add_lake(model: Any, stage_m: float = 20.0, leakance: float = 0.02) -> None:
    connections = [(0, row, (0, row, 3), "vertical", leakance, 0, 0, 0, 0) for row in range(7)]
    flopy.mf6.ModflowGwflak(model, nlakes=1, packagedata=[(0, stage_m, 7)], connectiondata=connections)


def add_recharge_series(model: Any) -> None:
    entries = [((0, *cell), "rate") for cell in GRID_CELLS]
    series = {
        "timeseries": [(0, 1e-4), (STEP_DAYS * (STEP_COUNT + 1), 1e-4)],
        "time_series_namerecord": "rate",
        "interpolation_methodrecord": "linear",
    }
    flopy.mf6.ModflowGwfrch(model, stress_period_data=entries, timeseries={"filename": "rch.ts", **series})


def add_storage_change(model: Any, period: int, **options: bool) -> None:
    changes = [((0, *cell), "sy", 0.075) for cell in GRID_CELLS]
    flopy.mf6.ModflowUtltvs(model.sto, perioddata={period: changes}, filename="model.tvs", **options)


SILL_BOTTOMS_M = numpy.where(numpy.arange(9) == 1, 10.0, numpy.full((7, 9), -100.0))
BASINS = {
    "heads_above_the_top": (Basin(top_m=19.8), 0.1),
    "heads_above_the_top_of_confined_cells": (Basin(top_m=19.8, cell_type=0), 0.1),
    "dry_layers": (Basin(bottoms_m=(32, 25, -20), has_newton=True), 1.0),
    "confined_layers_above_the_heads": (Basin(bottoms_m=(32, 25, -20), cell_type=0), 1.0),
    "water_table_near_a_bottom": (Basin(bottoms_m=(19.5, -20), has_newton=True), 0.2),
    "sill": (Basin(bottoms_m=(SILL_BOTTOMS_M,), specific_yield=0.05, stress_period=1), 0.5),
    "unsaturated_zone": (Basin(has_newton=True, add_packages=add_unsaturated_zone), 0.1),
    "lake": (Basin(top_m=15, stress_period=1, add_packages=add_lake), 0.02),
    "time_series": (Basin(add_packages=add_recharge_series), 1.0),
    "new_storage": (
        Basin(
            stress_period=1,
            add_packages=lambda model: add_storage_change(model, 1, disable_storage_change_integration=True),
        ),
        1.0,
    ),
}


@pytest.mark.parametrize("name", BASINS)
def test_valid_heads_are_within_the_tolerance_after_any_number_of_steps(tmp_path: Path, name: str) -> None:
    basin, min_fall_m = BASINS[name]
    check_histories(basin, basin.import_aquifer(tmp_path / "model"), tmp_path / "reference", min_fall_m)


REFUSED_BASINS = {
    "draining_lake": (
        Basin(top_m=15, is_first_period_steady=False, add_packages=lambda model: add_lake(model, 24, 1e-3)),
        "not at equilibrium",
    ),
    "wetting_front": (
        Basin(has_newton=True, add_packages=lambda model: add_unsaturated_zone(model, 0.1)),
        "not at equilibrium",
    ),
    "later_storage": (Basin(add_packages=lambda model: add_storage_change(model, 1)), "TVS package changes"),
    "integrated_storage": (
        Basin(stress_period=1, add_packages=lambda model: add_storage_change(model, 1)),
        "outside its valid range|not at equilibrium",
    ),
}


@pytest.mark.parametrize("name", REFUSED_BASINS)
def test_a_model_that_changes_by_itself_is_refused(tmp_path: Path, name: str) -> None:
    basin, message = REFUSED_BASINS[name]
    with pytest.raises(ModflowError, match=message):
        basin.import_aquifer(tmp_path / "model")
    model = basin.write_model(tmp_path / "reference", numpy.zeros((STEP_COUNT, len(WELL_CELLS))))
    assert model.simulation.run_simulation(silent=True)[0]
    assert numpy.ptp(model.output.head().get_alldata(), axis=0).max() > TOLERANCE_M


def list_settled_errors_m(basin: Basin, directory: Path) -> list[float]:
    """Returns the wells' largest error in each step in which no row has an excess, after 20 steps at three times the valid
    rate. The excess of a row that has been dry is permanent."""
    aquifer, rates = basin.import_aquifer(directory / "model"), numpy.ones((STEP_COUNT, len(WELL_CELLS)))
    rates *= 3 * find_largest_scale(aquifer, rates) * (numpy.arange(STEP_COUNT)[:, None] < 20)
    model = basin.write_model(directory / "reference", rates)
    assert model.simulation.run_simulation(silent=True)[0]
    expected = model.output.head().get_alldata()[-STEP_COUNT:, -1, *numpy.transpose(WELL_CELLS)]
    lines = csv.DictReader(aquifer.format_files()["recharge.csv"].decode().splitlines())
    dry_heads_m = numpy.array([float(line.get("dry_head_m") or "-inf") for line in lines])
    heads_m, excesses_m, errors_m = None, numpy.zeros(len(aquifer.cells)), []
    for row, expected_m in zip(rates, expected, strict=True):
        heads_m = aquifer.compute_heads_m(dict(enumerate(STEP_DAYS * row)), heads_m)
        if (heads_m < dry_heads_m).any():
            break
        excesses_m = heads_m + excesses_m - numpy.clip(heads_m + excesses_m, *aquifer.valid_heads_m.T)
        if abs(excesses_m).max() < 1e-9:
            errors_m.append(abs(heads_m[[well.row for well in aquifer.wells]] - expected_m).max())
    return errors_m


@pytest.mark.parametrize("name", ["heads_above_the_top", "sill", "new_storage"])
def test_heads_without_an_excess_are_within_the_tolerance_after_an_excursion(
    tmp_path: Path, name: str
) -> None:
    errors_m = list_settled_errors_m(BASINS[name][0], tmp_path)
    assert len(errors_m) > 40 and max(errors_m) < TOLERANCE_M


@pytest.mark.parametrize(
    "basin",
    [BASINS["confined_layers_above_the_heads"][0], Basin(bottoms_m=(19, -20))],
    ids=["bottom", "top_layer"],
)
def test_no_head_settles_outside_the_tolerance_after_cells_have_been_dry(
    tmp_path: Path, basin: Basin
) -> None:
    assert max(list_settled_errors_m(basin, tmp_path)) < TOLERANCE_M
