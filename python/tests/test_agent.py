import math
import socket
import time
from contextlib import closing

import pytest

import nexmoor
from nexmoor.binary import run_command

FIRST, LAST = (0, 0), (1, 2)


def test_all_stages_settle_on_the_central_solution(irrigation, mesh):
    for node, values in irrigation.inputs.items():
        assert mesh.agents[node].submit_input(values) == "acknowledged"
    min_round = mesh.agents[FIRST].wait_for_answer("groundwater", fresh=True).round
    for stage, expected in irrigation.expected.items():
        answers = [agent.wait_for_answer(stage, min_round=min_round) for agent in mesh.agents.values()]
        assert [answer.get_settled_scalar() for answer in answers] == pytest.approx(expected, rel=1e-6)
        assert {(answer.contributor_count, answer.parameters["quota_m3"]) for answer in answers} == {(6, 100)}
        assert [answer.counted_input for answer in answers] == list(irrigation.inputs.values())
        assert not any(answer.is_input_outdated or answer.dropped for answer in answers)
    assert list(mesh.agents[FIRST].list_answers()) == list(irrigation.expected)


@pytest.mark.parametrize(("moisture", "code"), [(31, "out_of_range"), (math.nan, "not_a_number")])
def test_an_invalid_input_is_refused_and_the_previous_one_stays(irrigation, mesh, moisture, code):
    agent, values = mesh.agents[FIRST], irrigation.inputs[FIRST]
    agent.submit_input(values)
    with pytest.raises(nexmoor.RefusedError, match="from 0 to 1") as caught:
        agent.submit_input(values | {"moisture": moisture})
    assert (caught.value.status, caught.value.code, caught.value.field) == (422, code, "moisture")
    status = agent.get_status()
    assert (status.device, status.input, status.parameters) == ("(0, 0)", values, {"quota_m3": 100})


def test_an_input_is_only_stored_without_its_replicas(irrigation, mesh):
    agent = mesh.agents[FIRST]
    assert agent.delete_input() == "acknowledged"
    acknowledged_version = agent.get_status().acknowledged_version
    for node in set(mesh.agents) - {FIRST}:
        mesh.kill_agent(node)
    assert agent.submit_input(irrigation.inputs[FIRST], timeout_s=0) == "stored"
    status = agent.get_status()
    assert status.stored_version > status.acknowledged_version == acknowledged_version
    answer = agent.get_answer("mean_moisture")
    assert (answer.counted_input, answer.is_input_outdated) == (None, True)
    assert (len(status.replicas), status.suspended) == (6, [])


@pytest.mark.parametrize(
    ("call", "cause"),
    [
        (lambda agent: agent.report_delivery("id", math.nan), "'delivered': nan"),
        (lambda agent: agent.report_delivery("id", 1.0, age_s=math.inf), "'age_s': inf"),
        (lambda agent: agent.publish_value("tag", {1}), "type set"),
        (lambda agent: agent.submit_input({"moisture": None}), "moisture is None"),
        (lambda agent: agent.submit_input({"moisture": [[1]]}), "one dimension"),
        (lambda agent: agent.set_parameter("quota_m3", "high", "key"), "quota_m3 is 'high'"),
        (lambda agent: agent.set_suspension("12", "key"), "expected a list"),
    ],
)
def test_a_value_that_cannot_be_sent_raises_an_error_of_the_package(mesh, call, cause):
    with pytest.raises(nexmoor.NexmoorError, match=cause):
        call(mesh.agents[FIRST])


def test_a_wait_times_out_with_the_partial_answer(mesh):
    with pytest.raises(nexmoor.WaitTimeoutError) as caught:
        mesh.agents[FIRST].wait_for_answer("allocation", timeout_s=0.1)
    with pytest.raises(ValueError, match="stage allocation is partial"):
        caught.value.answer.get_settled_scalar()
    with pytest.raises(nexmoor.RefusedError, match="no stage named a/b"):
        mesh.agents[FIRST].get_answer("a/b")


def test_a_stream_delivers_the_settled_answer_and_reports_a_dead_agent(irrigation, mesh):
    with closing(mesh.agents[LAST].stream_answers()) as answers:
        assert not next(answers).is_settled
        mesh.agents[FIRST].submit_input(irrigation.inputs[FIRST])
        answer = next(answer for answer in answers if answer.is_settled)
        assert (answer.stage, answer.value) == ("mean_moisture", 0.25)
        mesh.kill_agent(LAST)
        with pytest.raises(nexmoor.NoReplyError):
            list(answers)


def test_a_new_timeout_applies_to_the_next_request():
    with socket.create_server(("127.0.0.1", 0)) as server:
        agent = nexmoor.Agent(f"127.0.0.1:{server.getsockname()[1]}", timeout_s=60)
        agent.timeout_s, start_s = 0.01, time.monotonic()
        with pytest.raises(nexmoor.NoReplyError, match="timed out"):
            agent.get_status()
    assert time.monotonic() - start_s < 30


def test_an_acknowledged_input_survives_sigkill(irrigation, mesh):
    agent = mesh.agents[LAST]
    agent.submit_input(irrigation.inputs[LAST])
    mesh.kill_agent(LAST)
    with pytest.raises(nexmoor.NoReplyError):
        agent.get_status()
    mesh.start_agent(LAST)
    assert agent.wait_for_answer("mean_moisture", fresh=True).value == pytest.approx(0.4)


def test_a_new_manifest_reaches_every_agent(irrigation, mesh):
    plan = mesh.operator_key_path.parent
    agent = mesh.agents[FIRST]
    assert agent.update_manifest(plan / "manifest.bin") is None
    run_command("plan", plan.parent / "input", f"--out={plan}", "--set=radio_profile=unlimited")
    assert agent.update_manifest(plan / "manifest.bin") > 0
    with pytest.raises(nexmoor.RefusedError, match="already has version 2"):
        agent.update_manifest(plan / "archive" / "1" / "manifest.bin")
    mesh.agents[LAST].submit_input(irrigation.inputs[LAST])
    first_round = 1_000_000_001
    deadline = time.monotonic() + 60
    while mesh.agents[LAST].get_status().manifest_version == 1:
        assert time.monotonic() < deadline
        time.sleep(0.05)
    assert mesh.agents[LAST].wait_for_answer("mean_moisture", min_round=first_round).contributor_count == 1


def test_a_parameter_replaces_the_decided_version_and_can_be_unset(mesh):
    options = [f"--key={mesh.operator_key_path}", f"--agent={mesh.agents[LAST].address}"]
    run_command("set-parameter", "quota_m3=18", *options)
    agent = mesh.agents[LAST]
    version = agent.get_status().parameter_versions["quota_m3"]
    assert agent.set_parameter("quota_m3", 2, mesh.operator_key_path) == "acknowledged"
    status = agent.get_status()
    assert status.parameters == {"quota_m3": 2}
    assert version < status.parameter_versions["quota_m3"] <= status.round
    assert agent.set_parameter("quota_m3", None, mesh.operator_key_path) == "acknowledged"
    assert agent.get_status().parameters == {}


def test_a_pending_parameter_is_corrected_during_an_outage(mesh):
    others = [node for node in mesh.agents if node != FIRST]
    for node in [*others, FIRST]:
        mesh.kill_agent(node)
    mesh.start_agent(FIRST)
    agent = mesh.agents[FIRST]
    for value in (800, 8):
        assert agent.set_parameter("quota_m3", value, mesh.operator_key_path, timeout_s=0) == "stored"
    assert agent.get_status().pending_commands == [{"name": "quota_m3", "value": 8, "revision": 1}]
    for node in others:
        mesh.start_agent(node)
    assert agent.set_parameter("quota_m3", 8, mesh.operator_key_path, timeout_s=60) == "acknowledged"


def test_a_suspension_list_replaces_the_decided_one(mesh):
    agent = mesh.agents[FIRST]
    for devices in ([str(LAST)], []):
        assert agent.set_suspension(devices, mesh.operator_key_path) == "acknowledged"
        assert agent.get_status().suspended == devices
    with pytest.raises(ValueError, match="no device named"):
        agent.set_suspension(["no such device"], mesh.operator_key_path)
    with pytest.raises(TypeError, match="expected a list"):
        agent.set_suspension("12", mesh.operator_key_path)
