import re
from pathlib import Path

import networkx
import pytest

import nexmoor
from nexmoor.binary import run_command

MANUAL_PATH = Path(__file__).parents[2] / "docs" / "reference" / "python.md"


def test_a_simulation_with_loss_settles_on_the_central_solution(irrigation):
    faults = [{"at_s": 0, "until_s": 60, "kind": "loss", "nodes": [(0, 1)], "params": {"probability": 0.1}}]
    arguments = (irrigation.build_deployment(), irrigation.inputs, {"quota_m3": 100})
    result = nexmoor.simulate(*arguments, faults=faults, duration_s=60)
    assert result.violations == []
    for stage, expected in irrigation.expected.items():
        assert all(answer.is_settled for answer in result.answers[stage].values())
        assert [answer.value for answer in result.answers[stage].values()] == pytest.approx(
            expected, rel=1e-6
        )
    assert min(result.sent_bytes.values()) > 0
    assert result == nexmoor.simulate(*arguments, faults=faults, duration_s=60)


def test_a_disconnected_graph_is_refused_with_the_cause(irrigation):
    irrigation.graph.remove_edges_from(list(irrigation.graph.edges((0, 0))))
    with pytest.raises(nexmoor.CommandError, match=r"disconnected.*device \(0, 0\)"):
        irrigation.start_mesh()


def test_a_vector_of_the_wrong_length_is_refused(irrigation):
    with pytest.raises(ValueError, match="recharge has 6 values; the graph has 3 nodes"):
        nexmoor.Deployment.from_irrigation(networkx.path_graph(3), irrigation.aquifer, irrigation.recharge)


def test_the_examples_of_the_manual_run():
    examples = re.findall(r"```python\n(.*?)```", MANUAL_PATH.read_text(), re.DOTALL)
    assert len(examples) >= 3
    namespace = {}
    for example in examples:
        exec(example, namespace)  # noqa: S102


def test_nodes_that_are_whole_floats_get_their_answers():
    graph = networkx.path_graph([0.0, 1.0, 2.5])
    workflow = "input = [{ name = 'x', minimum = 0, maximum = 9 }]\nstage = [{ name = 'm', processor = 'mean', field = 'x' }]"
    deployment = nexmoor.Deployment.from_workflow(graph, workflow)
    result = nexmoor.simulate(deployment, {node: {"x": node} for node in graph}, duration_s=60)
    assert list(result.answers["m"]) == list(graph)
    assert min(result.sent_bytes.values()) > 0
    with nexmoor.LocalMesh(deployment) as mesh:
        assert list(mesh.agents) == list(graph)

    deployment = nexmoor.Deployment.from_workflow(networkx.path_graph(["1.0", "b"]), workflow)
    for start in (
        lambda: nexmoor.simulate(deployment, {"b": {"x": 1}}),
        lambda: nexmoor.LocalMesh(deployment),
    ):
        with pytest.raises(ValueError, match="device name '1'"):
            start()


@pytest.mark.parametrize("values", [{"x": 1}, {"x": 1, "y": None}])
def test_simulate_refuses_an_input_that_lacks_a_number(values):
    fields = ", ".join(f"{{ name = '{name}', minimum = 0, maximum = 9 }}" for name in "xy")
    workflow = f"input = [{fields}]\nstage = [{{ name = 'm', processor = 'mean', field = 'x' }}]"
    deployment = nexmoor.Deployment.from_workflow(networkx.path_graph(3), workflow)
    with pytest.raises(ValueError, match="the input of node 2 has no number for"):
        nexmoor.simulate(deployment, {0: {"x": 4, "y": 0}, 1: {"x": 4, "y": 0}, 2: values}, duration_s=60)


@pytest.mark.parametrize("field", ["at", "at_s"])
def test_simulate_does_not_read_an_input_as_its_submission_time(field):
    workflow = f"input = [{{ name = '{field}', minimum = 0, maximum = 999 }}]\n"
    workflow += f"stage = [{{ name = 'm', processor = 'mean', field = '{field}' }}]"
    deployment = nexmoor.Deployment.from_workflow(networkx.path_graph(3), workflow)
    result = nexmoor.simulate(deployment, {node: {field: 100 * node} for node in range(3)}, duration_s=60)
    assert result.answers["m"][0].value == 100


def test_a_written_directory_has_the_settings(irrigation, tmp_path):
    def plan_directory(settings):
        deployment = nexmoor.Deployment.from_irrigation(
            irrigation.graph, irrigation.aquifer, irrigation.recharge, settings=settings
        )
        addresses = {node: f"127.0.0.1:{7500 + index}" for index, node in enumerate(irrigation.graph)}
        deployment.write_directory(tmp_path / "input", addresses)
        return str(run_command("plan", tmp_path / "input", f"--out={tmp_path / 'plan'}"))

    assert "block_jacobi" in plan_directory({"period": "1h", "groundwater.method": "block_jacobi"})
    with pytest.raises(nexmoor.CommandError, match="period is 500ms"):
        plan_directory({"period": "500ms"})
    assert "block_jacobi" not in plan_directory({})


def test_settings_are_merged_into_the_overrides_of_a_written_workflow(irrigation, tmp_path):
    graph, input_directory = irrigation.graph, tmp_path / "input"
    addresses = {node: f"127.0.0.1:{7500 + index}" for index, node in enumerate(graph)}
    settings = {"period": "500ms", "groundwater.method": "block_jacobi"}
    nexmoor.Deployment.from_irrigation(
        graph, irrigation.aquifer, irrigation.recharge, settings=settings
    ).write_directory(input_directory, addresses)
    workflow = (input_directory / "workflow.toml").read_text()
    deployment = nexmoor.Deployment.from_workflow(graph, workflow, settings={"period": "1h"})
    deployment.write_directory(input_directory, addresses)
    assert "block_jacobi" in str(run_command("plan", input_directory, f"--out={tmp_path / 'plan'}"))


def test_simulate_refuses_a_period_in_the_settings(irrigation):
    deployment = nexmoor.Deployment.from_irrigation(
        irrigation.graph, irrigation.aquifer, irrigation.recharge, settings={"period": "60s"}
    )
    with pytest.raises(nexmoor.CommandError, match="period cannot be overridden"):
        nexmoor.simulate(deployment, irrigation.inputs, {"quota_m3": 100})


def test_a_standby_edge_becomes_a_standby_link(irrigation):
    irrigation.graph.remove_edges_from(list(irrigation.graph.edges((0, 0))))
    irrigation.graph.add_edge((0, 0), (0, 1), standby=True)
    with pytest.raises(nexmoor.CommandError, match="that is not standby"):
        irrigation.start_mesh()
