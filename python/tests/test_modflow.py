import os
import re
import shutil
from dataclasses import replace
from pathlib import Path

import flopy
import numpy
import pytest
from conftest import FAST_SETTINGS, wait_for_first_binding_answer
from modflow_valley import DEVICE_CELLS, GRAPH, REFERENCE_M3, ROW_COUNT, Valley

import nexmoor
from nexmoor import modflow
from nexmoor.modflow import ModflowError, Well

pytestmark = pytest.mark.skipif(
    not shutil.which("mf6") and not os.environ.get("CI"),
    reason="mf6 is not on the PATH; install modflow6 from conda-forge",
)

ALLOCATIONS_M3 = {device: 0.25 * (device % 7) for device in GRAPH}
INPUTS = {
    device: {"moisture": 0.2 + device % 7 / 50, "priority": 1, "min_m3": 0, "max_m3": 2} for device in GRAPH
}


def import_model(*arguments, head_tolerance_m=0.5, **options):
    return modflow.import_model(*arguments, head_tolerance_m=head_tolerance_m, **options)


def import_valley(valley, directory, **options):
    wells = valley.list_wells(valley.write_model(directory / "model"))
    return import_model(directory / "model", wells, stress_period=int(valley.is_transient), **options)


def compute_error_m(valley, aquifer, directory, allocations_m3):
    expected = valley.compute_heads_m(directory / "reference", allocations_m3)
    return abs(aquifer.compute_heads_m(allocations_m3) - [expected[cell] for cell in aquifer.cells]).max()


@pytest.mark.parametrize(
    ("layer_count", "method", "condense"),
    [(1, "direct", False), (2, "block_jacobi", False), (1, "auto", True), (1, "jacobi", True)],
)
def test_a_mesh_settles_within_a_millimeter_of_modflow(tmp_path, layer_count, method, condense):
    valley = Valley(layer_count=layer_count)
    aquifer = import_valley(valley, tmp_path, condense=condense)
    assert len(aquifer.cells) == (29 if condense else 705 * layer_count - 10)
    deployment = aquifer.to_deployment(GRAPH, settings={"groundwater.method": method})
    answers = nexmoor.simulate(deployment, INPUTS, {"quota_m3": 25}).answers
    assert all(answer.is_settled for answer in answers["groundwater"].values())
    allocations_m3 = {device: answer.value for device, answer in answers["allocation"].items()}
    assert sum(allocations_m3.values()) == pytest.approx(25)
    heads_m = valley.compute_heads_m(tmp_path / "reference", allocations_m3)
    actual = numpy.hstack([answers["groundwater"][device].value for device in GRAPH])
    assert actual == pytest.approx([heads_m[cell] for _, cell, _ in valley.list_screens()], abs=1e-4)


@pytest.mark.parametrize(
    "valley",
    [
        Valley(layer_count=2, length_unit=("feet", 0.3048), time_unit=("days", 86400.0)),
        Valley(has_vertex_grid=True),
        Valley(has_xt3d=True),
        Valley(is_transient=True),
    ],
)
def test_a_confined_model_matches_modflow_in_every_cell(tmp_path, valley):
    aquifer = import_valley(valley, tmp_path)
    assert sum(aquifer.replaced_pumping_m3.values()) == pytest.approx(sum(REFERENCE_M3.values()))
    assert compute_error_m(valley, aquifer, tmp_path, ALLOCATIONS_M3) < 1e-5
    assert aquifer.measure_error_m(ALLOCATIONS_M3) < 1e-5


def test_allocations_may_add_to_the_pumping_of_the_model_in_another_period(tmp_path):
    aquifer = import_valley(Valley(), tmp_path, replace_wells=False, period_s=600)
    expected = Valley().compute_heads_m(tmp_path / "reference", dict.fromkeys(GRAPH, 0.5 + 1.0 / 2))
    actual = aquifer.compute_heads_m(dict.fromkeys(GRAPH, 1.0))
    assert actual == pytest.approx([expected[cell] for cell in aquifer.cells], abs=1e-5)


@pytest.mark.parametrize(
    ("options", "expected_ratio"),
    [({}, 4), ({"has_vertex_grid": True}, 4), ({"has_newton": True}, 4), ({"has_xt3d": True}, 2)],
)
def test_the_linearization_error_of_an_unconfined_model_has_the_stated_order(
    tmp_path, options, expected_ratio
):
    valley = Valley(is_confined=False, **options)
    aquifer = import_valley(valley, tmp_path)
    assert compute_error_m(valley, aquifer, tmp_path, REFERENCE_M3) < 1e-5
    near_m3, far_m3 = dict.fromkeys(GRAPH, 0.51), dict.fromkeys(GRAPH, 0.52)
    far_error_m = aquifer.measure_error_m(far_m3)
    assert far_error_m == pytest.approx(compute_error_m(valley, aquifer, tmp_path, far_m3), abs=1e-5)
    assert far_error_m / aquifer.measure_error_m(near_m3) == pytest.approx(expected_ratio, rel=0.1)


def test_the_files_of_the_model_are_unchanged(tmp_path):
    model = Valley().write_model(tmp_path)
    model.oc.head_filerecord = str(tmp_path / "model.hds")
    model.oc.write()
    (tmp_path / "model.hds").write_text("earlier results")

    def read_files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    expected = read_files()
    import_model(tmp_path, Valley().list_wells(model)).measure_error_m(ALLOCATIONS_M3)
    assert read_files() == expected


def test_the_example_of_the_manual_writes_the_aquifer_files(tmp_path, monkeypatch):
    manual = (Path(__file__).parents[2] / "docs" / "guides" / "modflow.md").read_text()
    wells = Valley().list_wells(Valley().write_model(tmp_path / "model"))
    monkeypatch.chdir(tmp_path)
    lines = (f"{well.device},{well.x},{well.y}\n" for well in wells)
    Path("positions.csv").write_text("node_id,x,y\n" + "".join(lines))
    namespace = {}
    exec(re.findall(r"```python\n(.*?)```", manual, re.DOTALL)[0], namespace)  # noqa: S102
    assert namespace["error_m"] < 1e-5
    assert sorted(os.listdir("district")) == ["aquifer.mtx", "recharge.csv", "wells.csv"]


def test_invalid_input_is_refused_with_the_cause(tmp_path):
    valley = Valley(length_unit=(None, 1.0))
    model = valley.write_model(tmp_path)
    well, grid = valley.list_wells(model)[0], model.modelgrid
    for wells, options, cause in [
        ([well], {"length_unit": None}, "declares no length_unit"),
        ([well], {"time_unit": "days"}, "declares 'seconds'"),
        ([well], {"stress_period": 1}, "expected 0 to 0"),
        ([Well("V-1", 0, 0)], {}, "V-1.* is outside the grid"),
        ([Well("V-1", grid.xcellcenters[10, 3], grid.ycellcenters[10, 3])], {}, r"\(0, 10, 3\).* inactive"),
        ([replace(well, layer=1)], {}, "must be from 0 to 0"),
        ([well, well], {}, "add up to 1 or 0"),
    ]:
        with pytest.raises(ModflowError, match=cause):
            import_model(tmp_path, wells, **{"length_unit": "meters"} | options)
    model.npf.k = -1.0
    model.npf.write()
    with pytest.raises(ModflowError, match=r"(?i)hydraulic property K is <= 0"):
        import_model(tmp_path, [well], length_unit="meters")


def run_model(model):
    """Returns the heads of the mf6 program for a model of one stress period."""
    model.simulation.write_simulation(silent=True)
    assert model.simulation.run_simulation(silent=True)[0]
    return model.output.head().get_data()


def assert_heads(aquifer, allocations_m3, expected):
    actual = aquifer.compute_heads_m(allocations_m3)
    assert actual == pytest.approx([expected[cell] for cell in aquifer.cells], abs=1e-5)


@pytest.mark.parametrize("lengths", [(0, 1, 1), (1, 0, 1), (0, 0, 0), (1e9, 1e-6, 1)])
def test_each_stress_period_is_imported_whatever_the_lengths(tmp_path, lengths):
    model = Valley().write_model(tmp_path)
    model.simulation.tdis.nper = 3
    model.simulation.tdis.perioddata = [(length, 1, 1.0) for length in lengths]
    model.rcha.recharge = {period: (1 + period) * 1.6e-9 for period in range(3)}
    model.simulation.write_simulation(silent=True)
    for period in range(3):
        reference = Valley().write_model(tmp_path / str(period))
        reference.rcha.recharge = (1 + period) * 1.6e-9
        aquifer = import_model(tmp_path, Valley().list_wells(model), stress_period=period)
        assert_heads(aquifer, REFERENCE_M3, run_model(reference))


def add_xt3d_on_the_right_hand_side(model):
    model.npf.xt3doptions = [("rhs",)]
    model.simulation.ims.outer_maximum = 1000


def add_explicit_ghost_nodes(model):
    model.npf.xt3doptions = None
    nodes = [((0, row, 10), (0, row, 11), (0, row + 1, 10), 0.3) for row in range(ROW_COUNT - 2)]
    flopy.mf6.ModflowGwfgnc(model, explicit=True, numgnc=len(nodes), numalphaj=1, gncdata=nodes)


def add_buoyancy_on_the_right_hand_side(model):
    model.npf.xt3doptions, simulation = None, model.simulation
    species = [(0, 0.7, 0, "salt", "concentration")]
    flopy.mf6.ModflowGwfbuy(model, hhformulation_rhs=True, nrhospecies=1, packagedata=species)
    transport = flopy.mf6.ModflowGwt(simulation, modelname="salt")
    solver = flopy.mf6.ModflowIms(
        simulation, filename="salt.ims", pname="salt_ims", linear_acceleration="bicgstab"
    )
    simulation.register_ims_package(solver, ["salt"])
    keys = ["nlay", "nrow", "ncol", "delr", "delc", "top", "botm", "idomain"]
    flopy.mf6.ModflowGwtdis(transport, **{key: getattr(model.dis, key).get_data() for key in keys})
    flopy.mf6.ModflowGwtic(transport, strt=35)
    flopy.mf6.ModflowGwtmst(transport, porosity=0.3)
    flopy.mf6.ModflowGwtssm(transport)
    flopy.mf6.ModflowGwfgwt(simulation, exgmnamea=model.name, exgmnameb="salt")


@pytest.mark.parametrize(
    "add_terms",
    [add_xt3d_on_the_right_hand_side, add_explicit_ghost_nodes, add_buoyancy_on_the_right_hand_side],
)
def test_terms_on_the_right_hand_side_respond_to_pumping(tmp_path, add_terms):
    valley = Valley(has_xt3d=True)
    for name, allocations_m3 in [("model", REFERENCE_M3), ("reference", ALLOCATIONS_M3)]:
        model = valley.write_model(tmp_path / name, allocations_m3)
        add_terms(model)
        expected = run_model(model)
    assert_heads(import_model(tmp_path / "model", valley.list_wells(model)), ALLOCATIONS_M3, expected)


@pytest.mark.parametrize("has_newton", [False, True])
def test_a_well_in_a_dry_cell_is_refused(tmp_path, has_newton):
    valley = Valley(is_confined=False, has_newton=has_newton)
    model = valley.write_model(tmp_path, dict.fromkeys(GRAPH, 0.0))
    bottoms = model.dis.botm.array
    bottoms[0, *DEVICE_CELLS[2]] = 35
    model.dis.botm, model.rcha.recharge = bottoms, 0.0
    model.simulation.write_simulation(silent=True)
    with pytest.raises(ModflowError, match=r"device=2.*\(0, 3, 13\).* dry"):
        import_model(tmp_path, valley.list_wells(model))


def test_a_failure_of_modflow_is_reported_with_its_cause_alone(tmp_path):
    valley = Valley(is_transient=True)
    for index, (edit_model, cause) in enumerate(
        [
            (lambda model: model.npf.k.set_data(-1.0), "(?i)hydraulic property K is <= 0"),
            (lambda model: model.wel.stress_period_data.set_data({1: [((0, 10, 3), -1.0)]}), "(?i)active"),
            (lambda model: model.simulation.ims.outer_dvclose.set_data(1e-300), "period 0 did not converge"),
        ]
    ):
        model = valley.write_model(tmp_path / str(index))
        edit_model(model)
        model.simulation.write_simulation(silent=True)
        with pytest.raises(ModflowError, match=cause) as error:
            import_model(tmp_path / str(index), valley.list_wells(model), stress_period=1)
        assert "USGS" not in str(error.value) and "Government" not in str(error.value)


def test_the_files_are_refused_under_another_period(tmp_path):
    deployment = import_valley(Valley(), tmp_path).to_deployment(GRAPH)
    with pytest.raises(nexmoor.CommandError, match="imported for a period of 300 s, but the period is 20 s"):
        nexmoor.simulate(deployment, INPUTS, {"quota_m3": 25}, duration_s=20, input_window_s=5)


def simulate_allocations(aquifer, allocations_m3):
    inputs = {
        name: {"moisture": 0.3, "priority": 1, "min_m3": volume, "max_m3": volume}
        for name, volume in allocations_m3.items()
    }
    return nexmoor.simulate(aquifer.to_deployment(GRAPH), inputs, {"quota_m3": 100}).answers


@pytest.mark.parametrize("has_newton", [False, True])
def test_no_head_settles_while_modflow_dries_a_cell(tmp_path, has_newton):
    valley = Valley(is_confined=False, has_newton=has_newton)
    aquifer = import_valley(valley, tmp_path)
    device, volume_m3 = 5, 20
    allocations_m3 = REFERENCE_M3 | {device: volume_m3}
    row = next(well.row for well in aquifer.wells if well.device == device)
    assert aquifer.compute_heads_m(allocations_m3)[row] > 3
    assert has_newton or aquifer.measure_error_m(allocations_m3) == numpy.inf
    answers = simulate_allocations(aquifer, allocations_m3)
    assert {(answer.reason, answer.value) for answer in answers["groundwater"].values()} == {
        ("out_of_range", None)
    }
    assert answers["allocation"][device].is_settled


def list_well_ranges(aquifer):
    """Returns the head and the valid range of each well's row outside the river."""
    rows = [well.row for well in aquifer.wells if aquifer.cells[well.row][2] != 14]
    return aquifer.compute_heads_m(REFERENCE_M3)[rows], aquifer.valid_heads_m[rows]


def test_the_valid_range_follows_the_type_of_the_cell(tmp_path):
    assert (list_well_ranges(import_valley(Valley(), tmp_path / "confined"))[1] == [0, numpy.inf]).all()
    aquifer = import_valley(
        Valley(is_confined=False, length_unit=("feet", 0.3048)), tmp_path / "unconfined", head_tolerance_m=2
    )
    heads_m = aquifer.compute_heads_m(REFERENCE_M3)
    assert aquifer.valid_heads_m == pytest.approx(numpy.outer(heads_m, [0.85, 1.15]), abs=1e-4)
    # The default of head_tolerance_m raises some minimums.
    aquifer = import_valley(Valley(is_confined=False, length_unit=("feet", 0.3048)), tmp_path / "default")
    minimum_ratios, maximum_ratios = aquifer.valid_heads_m.T / heads_m
    assert maximum_ratios == pytest.approx(1.15, abs=1e-5)
    assert (minimum_ratios.min(), minimum_ratios.max()) == pytest.approx((0.85, 0.903), abs=1e-3)
    valley = Valley(is_transient=True)
    model = valley.write_model(tmp_path / "storage")
    model.sto.iconvert, model.sto.sy, model.dis.top = 1, 0.1, 23.0
    model.simulation.write_simulation(silent=True)
    aquifer = import_model(tmp_path / "storage", valley.list_wells(model), stress_period=1)
    heads_m, ranges_m = list_well_ranges(aquifer)
    is_confined = heads_m[:, None] > 23
    assert 0 < is_confined.mean() < 1
    assert (ranges_m == numpy.where(is_confined, [23, numpy.inf], [0, 23])).all()


#: No device pumps in these cells.
BOUNDARY_CELLS = [(0, row, 18) for row in range(8, 24)]


def add_drains(model, levels_m):
    flopy.mf6.ModflowGwfdrn(
        model, stress_period_data=[(cell, level, 0.01) for cell, level in levels_m.items()]
    )


def add_scaled_drains(model, levels_m):
    entries = [(cell, level, 0.01, 0.05) for cell, level in levels_m.items()]
    flopy.mf6.ModflowGwfdrn(model, auxiliary=["depth"], auxdepthname="depth", stress_period_data=entries)


def add_canal(model, levels_m):
    entries = [(cell, level + 0.05, 0.002, level) for cell, level in levels_m.items()]
    flopy.mf6.ModflowGwfriv(model, pname="canal", filename="canal.riv", stress_period_data=entries)


def add_evapotranspiration(model, levels_m):
    entries = [(cell, level + 2, 1e-7, 2) for cell, level in levels_m.items()]
    flopy.mf6.ModflowGwfevt(model, stress_period_data=entries)


def add_evapotranspiration_arrays(model, levels_m):
    surfaces = numpy.full(model.modelgrid.shape[1:], 100.0)
    for cell, level in levels_m.items():
        surfaces[cell[1:]] = level + 2
    flopy.mf6.ModflowGwfevta(model, surface=surfaces, rate=1e-7, depth=2)


@pytest.mark.parametrize("condense", [False, True])
@pytest.mark.parametrize("offset_m", [-0.4, 0.4])
@pytest.mark.parametrize(
    "add_boundary",
    [add_drains, add_scaled_drains, add_canal, add_evapotranspiration, add_evapotranspiration_arrays],
)
def test_heads_are_out_of_range_before_a_change_of_state_makes_them_wrong(
    tmp_path, add_boundary, offset_m, condense
):
    heads_m = Valley().compute_heads_m(tmp_path / "reference", REFERENCE_M3)
    model = Valley().write_model(tmp_path / "model")
    add_boundary(model, {cell: heads_m[cell] + offset_m for cell in BOUNDARY_CELLS})
    model.simulation.write_simulation(silent=True)
    aquifer = import_model(tmp_path / "model", Valley().list_wells(model), condense=condense)
    cases = [dict.fromkeys(GRAPH, volume_m3) for volume_m3 in (0, 0.3, 0.499, 0.501, 0.7, 1, 2)]
    results = [(aquifer.is_in_range(case), aquifer.measure_error_m(case)) for case in cases]
    assert results[2][0] or results[3][0]
    assert max(error_m for is_in_range, error_m in results if is_in_range) < 0.05
    worst_index = numpy.argmax([error_m for _, error_m in results])
    assert results[worst_index][1] > 0.05
    if add_boundary is add_drains:
        answers = simulate_allocations(aquifer, cases[worst_index])["groundwater"].values()
        assert {answer.reason for answer in answers} == {"out_of_range"}


def test_the_ranges_end_at_the_levels_of_streams_lakes_seepage_and_reduced_wells(tmp_path):
    valley = Valley(is_confined=False)
    model = valley.write_model(tmp_path)
    heads_m, (stream, lake, seep), town_well = run_model(model), BOUNDARY_CELLS[:3], (0, 33, 3)
    tops_m = model.dis.top.array
    tops_m[lake[1:]], tops_m[seep[1:]] = heads_m[lake] + 2, heads_m[seep] + 3.05
    model.dis.top, model.wel.auto_flow_reduce = tops_m, (heads_m[town_well] - 1.5) / 40
    reach = (0, stream, 250, 2, 0.001, heads_m[stream] + 2, 1, 1e-9, 0.03, 0, 1, 0)
    flopy.mf6.ModflowGwfsfr(model, nreaches=1, packagedata=[reach], connectiondata=[[0]])
    flopy.mf6.ModflowGwflak(
        model,
        nlakes=1,
        packagedata=[(0, 41, 1)],
        connectiondata=[(0, 0, lake, "vertical", 1e-13, 0, 0, 0, 0)],
        perioddata=[(0, "status", "constant"), (0, "stage", 41)],
    )
    flopy.mf6.ModflowGwfuzf(
        model,
        nuzfcells=1,
        simulate_gwseep=True,
        packagedata=[(0, seep, 1, -1, 0.1, 1e-6, 0.05, 0.3, 0.05, 4)],
        perioddata=[(0, 0, 0, 2, 0.06, 0, 0, 0)],
    )
    model.simulation.write_simulation(silent=True)
    aquifer = import_model(tmp_path, valley.list_wells(model), boundary_tolerance_m=1e-6)
    limits = [(stream, 1), (lake, 1), (seep, 1), (town_well, 0)]
    actual = [aquifer.valid_heads_m[aquifer.cells.index(cell), side] - heads_m[cell] for cell, side in limits]
    assert actual == pytest.approx([1, 2, 3, -1.5], abs=1e-4)


def list_modflow_steps_m(valley, directory, aquifer, allocations_m3):
    """Returns the mf6 program's head at each row of `aquifer`, after each time step of the transient stress period."""
    model = valley.write_model(directory, allocations_m3)
    assert model.simulation.run_simulation(silent=True)[0]
    steps = model.output.head().get_alldata()[-valley.transient_period[1] :]
    return valley.length_unit[1] * numpy.array([[heads[cell] for cell in aquifer.cells] for heads in steps])


@pytest.mark.parametrize(
    ("valley", "max_error_m"),
    [
        (Valley(layer_count=2, length_unit=("feet", 0.3048), time_unit=("days", 86400.0)), 1e-5),
        (Valley(is_confined=False), 1e-3),
    ],
)
def test_a_transient_import_follows_modflow_over_a_day(tmp_path, valley, max_error_m):
    valley = replace(valley, is_transient=True, transient_period=(86400, 288))
    aquifer, heads_m = import_valley(valley, tmp_path, transient=True), None
    expected = list_modflow_steps_m(valley, tmp_path / "reference", aquifer, ALLOCATIONS_M3)
    assert abs(expected[-1] - aquifer.initial_heads_m).max() > 0.1
    for step in expected:
        heads_m = aquifer.compute_heads_m(ALLOCATIONS_M3, heads_m)
        assert abs(heads_m - step).max() < max_error_m


def test_agents_step_an_imported_aquifer_as_modflow_does(tmp_path):
    """NEXMOOR_TRIAL_CYCLES=288 covers a day. Each cycle of 2 s stands for a time step of 300 s."""
    step_count = int(os.environ.get("NEXMOOR_TRIAL_CYCLES", "4"))
    valley = Valley(is_transient=True, transient_period=(300 * step_count, step_count))
    aquifer = import_valley(valley, tmp_path, transient=True)
    deployment = replace(aquifer, period_s=2.0).to_deployment(
        GRAPH, settings=FAST_SETTINGS | {"period": "2s"}
    )
    with nexmoor.LocalMesh(deployment) as mesh:
        for device, agent in mesh.agents.items():
            limits = dict.fromkeys(["min_m3", "max_m3"], ALLOCATIONS_M3[device])
            agent.submit_input(INPUTS[device] | limits, timeout_s=60)
        answers = [wait_for_first_binding_answer(mesh, 6, "groundwater", quota_m3=100)]
        while answers[-1].binding_cycle < answers[0].binding_cycle + step_count - 1:
            min_cycle = answers[-1].binding_cycle + 1
            answers.append(mesh.agents[6].wait_for_binding_answer("groundwater", min_cycle=min_cycle))
    row = aquifer.cells.index((0, *DEVICE_CELLS[6]))
    expected = list_modflow_steps_m(valley, tmp_path / "reference", aquifer, ALLOCATIONS_M3)[:, row]
    steps = [answer.binding_cycle - answers[0].binding_cycle for answer in answers]
    errors = [
        abs(answer.value - expected[step])
        for answer, step in zip(answers, steps, strict=True)
        if step < step_count
    ]
    print(
        f"{len(errors)} of {step_count} steps; largest error {max(errors):.1e} m; change {expected[-1] - expected[0]:.3f} m"
    )
    assert max(errors) < 5e-5


def test_a_transient_import_needs_storage_and_every_cell(tmp_path):
    with pytest.raises(ModflowError, match="no storage"):
        import_valley(Valley(), tmp_path / "steady", transient=True)
    with pytest.raises(ModflowError, match="storage of every cell"):
        import_valley(Valley(is_transient=True), tmp_path / "condensed", transient=True, condense=True)
