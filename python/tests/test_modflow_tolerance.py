"""The error of a model that is not linear, at the limit of its valid heads."""

import flopy
import numpy
import pytest
from modflow_valley import GRAPH, Valley
from test_modflow import import_model, import_valley, pytestmark  # noqa: F401

from nexmoor.modflow import ModflowError, Well

#: The `head_tolerance_m` of `import_model` in these tests.
TOLERANCE_M = 0.5


def find_largest_allocations(aquifer, devices=GRAPH):
    """Returns the largest equal allocations of `devices` whose heads are in range."""
    lower_m3, upper_m3 = 0.5, 1000.0
    for _ in range(24):
        middle_m3 = (lower_m3 + upper_m3) / 2
        is_in_range = aquifer.is_in_range(dict.fromkeys(devices, middle_m3))
        lower_m3, upper_m3 = (middle_m3, upper_m3) if is_in_range else (lower_m3, middle_m3)
    return dict.fromkeys(devices, lower_m3)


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


def create_square_model(directory, row_count, top_m, bottoms_m, head_m, **options):
    simulation = flopy.mf6.MFSimulation(sim_ws=directory, verbosity_level=0)
    flopy.mf6.ModflowTdis(simulation, time_units="days", perioddata=[(30, 1, 1)])
    flopy.mf6.ModflowIms(
        simulation, outer_dvclose=1e-8, inner_dvclose=1e-10, outer_maximum=500, linear_acceleration="bicgstab"
    )
    model = flopy.mf6.ModflowGwf(simulation, **options)
    shape = {"nlay": len(bottoms_m), "nrow": row_count, "ncol": row_count}
    flopy.mf6.ModflowGwfdis(
        model, length_units="meters", delr=100, delc=100, top=top_m, botm=bottoms_m, **shape
    )
    flopy.mf6.ModflowGwfic(model, strt=head_m)
    return model


def import_square_model(model, cells, volume_m3):
    """Imports `model` with a device in each of `cells`, which is its name. Each pumps `volume_m3` in a cycle."""
    flopy.mf6.ModflowGwfwel(model, stress_period_data=[(cell, -288 * volume_m3) for cell in cells])
    model.simulation.write_simulation(silent=True)
    grid = model.modelgrid
    wells = [Well(cell, grid.xcellcenters[cell[1:]], grid.ycellcenters[cell[1:]], cell[0]) for cell in cells]
    return import_model(model.simulation.sim_path, wells)


def test_the_neglected_flows_of_all_drains_together_are_within_the_tolerance(tmp_path):
    model = create_square_model(tmp_path, 12, 42, [20, -30], 41)
    flopy.mf6.ModflowGwfnpf(model, k=[10, 30], k33=0.01)
    flopy.mf6.ModflowGwfghb(model, stress_period_data=[((1, row, 11), 39, 10) for row in range(12)])
    flopy.mf6.ModflowGwfrcha(model, recharge=0.0005)
    drains = [((0, row, column), 40, 200) for row in range(12) for column in range(12)]
    flopy.mf6.ModflowGwfdrn(model, stress_period_data=drains)
    cells = [(1, 3, 3), (1, 8, 7)]
    aquifer = import_square_model(model, cells, 0.5)
    allocations_m3 = find_largest_allocations(aquifer, cells)
    assert allocations_m3[cells[0]] > 0.7
    assert aquifer.measure_error_m(allocations_m3) < 0.05


def test_one_well_at_its_limit_is_within_the_tolerance_of_modflow(tmp_path):
    model = create_square_model(tmp_path, 9, 170, [0], 150, newtonoptions="NEWTON")
    flopy.mf6.ModflowGwfnpf(model, k=10, icelltype=1)
    flopy.mf6.ModflowGwfsto(model, iconvert=1, ss=1e-5, sy=0.2, transient={0: True})
    flopy.mf6.ModflowGwfchd(model, stress_period_data=[((0, row, 0), 150) for row in range(9)])
    cells = [(0, row, column) for row in range(1, 9, 2) for column in range(2, 9, 2)]
    aquifer = import_square_model(model, cells, 5.0)
    error_m = aquifer.measure_error_m(find_largest_allocations(aquifer, [cells[5]]))
    assert TOLERANCE_M / 2 < error_m < TOLERANCE_M


def test_a_well_without_a_lower_limit_leaves_the_other_wells_a_range(tmp_path):
    bottoms_m = numpy.zeros((9, 9))
    bottoms_m[4, 7] = 60
    model = create_square_model(tmp_path, 9, 70, [bottoms_m], 50)
    # The head of the one confined cell is below its bottom.
    flopy.mf6.ModflowGwfnpf(model, k=10, icelltype=[(bottoms_m == 0).astype(int)])
    flopy.mf6.ModflowGwfchd(model, stress_period_data=[((0, row, 0), 50) for row in range(9)])
    cells = [(0, 4, 3), (0, 4, 7)]
    aquifer = import_square_model(model, cells, 0.5)
    allocations_m3 = find_largest_allocations(aquifer, cells)
    assert allocations_m3[cells[0]] > 1
    assert aquifer.measure_error_m(allocations_m3) < TOLERANCE_M


def test_drains_that_leave_no_valid_range_are_refused(tmp_path):
    model = create_square_model(tmp_path, 5, 42, [20], 41)
    flopy.mf6.ModflowGwfnpf(model, k=10)
    flopy.mf6.ModflowGwfrcha(model, recharge=0.001)
    drains = [((0, 0, column), 40, 50, 4) for column in range(5)]
    flopy.mf6.ModflowGwfdrn(model, auxiliary=["depth"], auxdepthname="depth", stress_period_data=drains)
    model.simulation.ims.under_relaxation, model.simulation.ims.under_relaxation_gamma = "simple", 0.5
    with pytest.raises(ModflowError, match=r"cell \(0, 0, 0\) has no valid range"):
        import_square_model(model, [(0, 3, 3)], 0.5)


def test_a_model_whose_heads_diverge_is_refused(tmp_path):
    """The first iteration finds the heads below the only outlet, so its matrix is singular."""
    model = create_square_model(tmp_path, 5, 42, [20], 30)
    flopy.mf6.ModflowGwfnpf(model, k=10)
    flopy.mf6.ModflowGwfdrn(model, stress_period_data=[((0, 0, 0), 40, 50)])
    with pytest.raises(ModflowError, match="the heads or the conductances are not finite"):
        import_square_model(model, [(0, 3, 3)], 0.5)
