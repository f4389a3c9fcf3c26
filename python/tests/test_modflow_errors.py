"""The error of heads that are within their valid ranges."""

import flopy
import pytest
from modflow_valley import GRAPH, Valley
from test_modflow import BOUNDARY_CELLS, import_model, import_valley, pytestmark  # noqa: F401

from nexmoor import LocalMesh
from nexmoor.modflow import ModflowError

#: The default of `boundary_tolerance_m`.
TOLERANCE_M = 0.05


def add_lake(model, **options):
    connections = [
        (0, index, cell, "horizontal", 1e-6, 5, 40, 100, 250) for index, cell in enumerate(BOUNDARY_CELLS)
    ]
    packagedata = [(0, 23, len(connections))]
    flopy.mf6.ModflowGwflak(model, nlakes=1, packagedata=packagedata, connectiondata=connections, **options)


def add_drains_into_lake(model):
    add_lake(model, pname="lake", mover=True)
    drains = [((0, row, 8), 10.0, 1e-4) for row in range(8, 12)]
    flopy.mf6.ModflowGwfdrn(model, pname="drains", mover=True, stress_period_data=drains)
    movers = [("drains", index, "lake", 0, "factor", 1.0) for index in range(len(drains))]
    packages = [("drains",), ("lake",)]
    flopy.mf6.ModflowGwfmvr(model, maxmvr=len(movers), maxpackages=2, packages=packages, perioddata=movers)


def add_stream(model):
    reach = (0, BOUNDARY_CELLS[4], 250, 2, 0.001, 13, 1, 1e-5, 0.03, 0, 1, 0)
    flopy.mf6.ModflowGwfsfr(model, nreaches=1, packagedata=[reach], connectiondata=[[0]])


def import_with(add_packages, directory, **options):
    model = Valley().write_model(directory)
    add_packages(model)
    model.simulation.ims.outer_maximum = 1000
    model.simulation.write_simulation(silent=True)
    return import_model(directory, Valley().list_wells(model), **options)


@pytest.mark.parametrize(
    ("add_packages", "condense"), [(add_lake, False), (add_lake, True), (add_drains_into_lake, False)]
)
def test_heads_are_out_of_range_before_a_change_of_stage_makes_them_wrong(tmp_path, add_packages, condense):
    aquifer = import_with(add_packages, tmp_path, condense=condense)
    cases = [dict.fromkeys(GRAPH, volume_m3) for volume_m3 in (0.505, 0.48, 0.54, 0.4, 1)]
    assert aquifer.is_in_range(cases[0])
    assert max(aquifer.measure_error_m(case) for case in cases if aquifer.is_in_range(case)) < TOLERANCE_M


def test_a_stage_that_hardly_changes_leaves_a_wide_range(tmp_path):
    aquifer, allocations_m3 = import_with(add_stream, tmp_path), dict.fromkeys(GRAPH, 1.0)
    assert aquifer.is_in_range(allocations_m3)
    assert aquifer.measure_error_m(allocations_m3) < TOLERANCE_M


def add_small_stream(model):
    """Its inflow just exceeds its leakage at the model's own pumping."""
    reach = (0, BOUNDARY_CELLS[4], 250, 2, 0.001, 24, 5, 1e-4, 0.03, 0, 1, 0)
    flopy.mf6.ModflowGwfsfr(
        model, nreaches=1, packagedata=[reach], connectiondata=[[0]], perioddata=[(0, "inflow", 0.003)]
    )


def test_heads_are_out_of_range_before_a_stream_runs_dry(tmp_path):
    aquifer = import_with(add_small_stream, tmp_path)
    cases = [dict.fromkeys(GRAPH, volume_m3) for volume_m3 in (0.505, 0.6, 0.8, 1, 1.5)]
    assert aquifer.is_in_range(cases[0])
    assert max(aquifer.measure_error_m(case) for case in cases if aquifer.is_in_range(case)) < TOLERANCE_M


def add_return_flow(model):
    add_lake(model, pname="lake", mover=True)
    _, cell, _ = next(iter(Valley().list_screens()))
    flopy.mf6.ModflowGwfwel(
        model, pname="farm", filename="farm.wel", mover=True, stress_period_data=[(cell, -1e-5)]
    )
    movers, packages = [("farm", 0, "lake", 0, "factor", 0.4)], [("farm",), ("lake",)]
    flopy.mf6.ModflowGwfmvr(model, maxmvr=1, maxpackages=2, packages=packages, perioddata=movers)


def test_a_well_with_a_return_flow_is_not_replaced(tmp_path):
    with pytest.raises(ModflowError, match="its return flow would not follow the allocation"):
        import_with(add_return_flow, tmp_path / "replaced")
    assert not import_with(add_return_flow, tmp_path / "kept", replace_wells=False).replaced_pumping_m3


def test_an_unconfined_model_needs_a_tolerance_that_its_valid_heads_keep(tmp_path):
    with pytest.raises(ModflowError, match="pass head_tolerance_m"):
        import_valley(Valley(is_confined=False), tmp_path, head_tolerance_m=None)
    aquifer = import_valley(Valley(is_confined=False), tmp_path, head_tolerance_m=1e-3)
    for allocation_m3 in (0.5, 0.52, 1.0):
        allocations_m3 = dict.fromkeys(GRAPH, allocation_m3)
        assert not aquifer.is_in_range(allocations_m3) or aquifer.measure_error_m(allocations_m3) < 1e-3


def test_answers_repeat_the_tolerance_of_the_import(tmp_path):
    deployment = import_valley(Valley(is_confined=False), tmp_path, head_tolerance_m=0.25).to_deployment(
        GRAPH
    )
    with LocalMesh(deployment) as mesh:
        agent = next(iter(mesh.agents.values()))
        assert [agent.get_answer(stage).head_tolerance_m for stage in ("mean_moisture", "groundwater")] == [
            None,
            0.25,
        ]
