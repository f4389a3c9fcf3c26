"""The error of a model that is not linear, at the limit of its valid heads."""

import flopy
import pytest
from modflow_valley import GRAPH, Valley
from test_modflow import import_valley, pytestmark  # noqa: F401

from nexmoor.modflow import import_model

#: The default of `head_tolerance_m`.
TOLERANCE_M = 0.5


def find_largest_allocations(aquifer):
    """Returns the largest equal allocations whose heads are in range."""
    lower_m3, upper_m3 = 0.5, 1000.0
    for _ in range(24):
        middle_m3 = (lower_m3 + upper_m3) / 2
        is_in_range = aquifer.is_in_range(dict.fromkeys(GRAPH, middle_m3))
        lower_m3, upper_m3 = (middle_m3, upper_m3) if is_in_range else (lower_m3, middle_m3)
    return dict.fromkeys(GRAPH, lower_m3)


def deepen_aquifer(model):
    model.npf.icelltype, model.dis.botm, model.npf.k = 1, -100.0, model.npf.k.array / 5
    model.riv.stress_period_data = {
        0: [(*entry[:3], -90.0) for entry in model.riv.stress_period_data.array[0].tolist()]
    }


def add_compaction(model):
    """The interbeds become inelastic 1 m below the heads at the model's own pumping."""
    model.sto.ss = 0.0
    cells = zip(*model.dis.idomain.array.nonzero(), strict=True)
    beds = [
        (index, cell, "nodelay", -1.0, 10.0, 1, 2e-2, 1e-5, 0.3, 1e-9, 0.0)
        for index, cell in enumerate(cells)
    ]
    flopy.mf6.ModflowGwfcsub(
        model, head_based=True, cg_ske_cr=1e-6, cg_theta=0.3, ninterbeds=len(beds), packagedata=beds
    )


@pytest.mark.parametrize(
    ("valley", "edit_model"), [(Valley(), deepen_aquifer), (Valley(is_transient=True), add_compaction)]
)
def test_a_head_in_range_is_within_the_tolerance_of_modflow(tmp_path, valley, edit_model):
    model = valley.write_model(tmp_path)
    edit_model(model)
    model.simulation.write_simulation(silent=True)
    aquifer = import_model(tmp_path, valley.list_wells(model), stress_period=int(valley.is_transient))
    allocations_m3 = find_largest_allocations(aquifer)
    assert allocations_m3[0] > 0.55
    assert aquifer.measure_error_m(allocations_m3) < TOLERANCE_M


def test_a_smaller_tolerance_narrows_the_ranges(tmp_path):
    aquifer = import_valley(Valley(is_confined=False), tmp_path, head_tolerance_m=0.05)
    assert 0.005 < aquifer.measure_error_m(find_largest_allocations(aquifer)) < 0.05
