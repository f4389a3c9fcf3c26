"""Claims, reports, the valve example and the bill, on real agents."""

import os
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import billing_trial
import pytest
import valve_controller
from conftest import FAST_SETTINGS

import nexmoor
from nexmoor.binary import run_command

FIRST, LAST = (0, 0), (1, 2)
READING = {"moisture": 0.3, **valve_controller.DEMAND_SETTINGS}


@pytest.fixture
def mesh(irrigation):
    with irrigation.start_mesh(period="4s", input_window="500ms") as mesh:
        assert mesh.set_parameter("quota_m3", 3) == "acknowledged"
        yield mesh


def claim_later_cycle(agent, claim_id):
    """Claims a cycle whose round begins after this call."""
    while True:
        cycle = agent.get_schedule().get_cycle(agent.get_status().mesh_time_unix_s) + 1
        try:
            return agent.claim_cycle(claim_id, cycle=cycle)
        except nexmoor.RefusedError as error:
            assert error.code == "cycle_ended"


@contextmanager
def run_script(agent, tmp_path, *options):
    """Yields the script's commands that open the valve."""
    moisture_path = tmp_path / "moisture"
    moisture_path.write_text("0.3\n")
    command = [sys.executable, valve_controller.__file__, moisture_path, "--agent", agent.address, *options]
    with subprocess.Popen([*command, "--flow-m3-per-s=100"], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "close after 0.000 m3\n"
            yield (line.strip() for line in iter(process.stdout.readline, "") if line.startswith("open"))
        finally:
            process.terminate()


def test_a_cycle_is_granted_once_and_its_report_is_final(mesh):
    agent = mesh.agents[FIRST]
    agent.submit_input(READING)
    grant = claim_later_cycle(agent, "first")
    assert (grant.stage, grant.allocated, grant.granted) == ("allocation", pytest.approx(2), pytest.approx(2))
    assert agent.claim_cycle("first").round == grant.round
    with pytest.raises(nexmoor.RefusedError) as refusal:
        agent.claim_cycle("second", cycle=grant.cycle)
    assert refusal.value.status == 409
    expected = nexmoor.DeliveryReceipt("first", grant.cycle, 1.5, grant.granted)
    assert [agent.report_delivery("first", 1.5, cycle=grant.cycle) for _ in range(2)] == [expected] * 2
    with pytest.raises(nexmoor.RefusedError, match="a report is final"):
        agent.report_delivery("first", 1.0, cycle=grant.cycle)
    receipt = agent.report_delivery("outage", 0.5, age_s=400)
    assert receipt.granted is None and receipt.cycle < grant.cycle


def test_a_claim_without_a_settled_allocation_times_out_with_the_binding_answer(mesh):
    agent = mesh.agents[LAST]
    agent.submit_input(READING | {"min_m3": 4})
    while agent.get_binding_answer("allocation").reason != "infeasible":
        time.sleep(0.05)
    with pytest.raises(nexmoor.WaitTimeoutError) as timeout:
        agent.claim_cycle("first", timeout_s=0)
    assert not timeout.value.answer.is_settled


@pytest.mark.parametrize("text", ["nan", "not a number"])
def test_a_failed_sensor_withdraws_the_input(mesh, tmp_path, text):
    agent, device = mesh.agents[FIRST], SimpleNamespace(read_moisture=lambda: float(text))
    agent.submit_input(READING)
    controller = valve_controller.Controller(agent, device, valve_controller.OutageSchedule(), tmp_path)
    assert not controller.submit_reading()
    assert agent.get_status().input is None


def test_the_script_delivers_outage_water_without_the_mesh_and_without_its_agent(mesh, tmp_path):
    with run_script(
        mesh.agents[FIRST], tmp_path, "--outage-m3-per-hour=450", "--outage-after-s=8"
    ) as commands:
        assert "open for 2.000 m3" in commands
        for node in set(mesh.agents) - {FIRST}:
            mesh.kill_agent(node)
        assert "open for 0.500 m3" in commands
        mesh.kill_agent(FIRST)
        assert [next(commands), next(commands)] == ["open for 0.500 m3"] * 2


def test_a_change_of_period_keeps_the_cycle_numbers_and_the_deliveries(mesh, tmp_path):
    agent, plan = mesh.agents[FIRST], mesh.operator_key_path.parent
    with run_script(agent, tmp_path) as commands:
        assert "open for 2.000 m3" in commands
        settings = FAST_SETTINGS | {"period": "6s", "input_window": "1s"}
        options = [f"--set={key}={value}" for key, value in settings.items()]
        run_command("plan", plan.parent / "input", f"--out={plan}", "--schedule-delay=20s", *options)
        agent.update_manifest(plan / "manifest.bin")
        while len((schedule := agent.get_schedule()).segments) < 2:
            next(commands)
        first_cycle = schedule.segments[1].first_cycle
        assert (
            schedule.get_cycle_end(schedule.segments[1].start_unix_s) == schedule.segments[1].start_unix_s + 6
        )
        while schedule.get_cycle(agent.get_status().mesh_time_unix_s) <= first_cycle:
            assert next(commands) == "open for 2.000 m3"
        answer = agent.wait_for_binding_answer("allocation")
        assert first_cycle < answer.binding_cycle == schedule.get_cycle(answer.inputs_fixed_unix_s)


def test_the_status_names_the_round_in_which_a_restarted_agent_caught_up(mesh):
    mesh.agents[FIRST].submit_input(READING)
    former_round = mesh.agents[FIRST].wait_for_answer("mean_moisture", fresh=True).round
    mesh.kill_agent(FIRST)
    mesh.start_agent(FIRST)
    mesh.agents[FIRST].wait_for_answer("mean_moisture")
    status = mesh.agents[FIRST].get_status()
    assert former_round < status.catch_up_round <= status.round


def test_the_bill_bounds_the_valves_logs_under_crashes_a_suspension_and_a_retirement(monkeypatch):
    directories = [Path(module.__file__).parent for module in (valve_controller, nexmoor)]
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join(map(str, [directories[0], directories[1].parent])))
    figures = billing_trial.run_trial(device_count=8, cycle_count=12, retirement_count=1, seed=1)
    assert figures["valve crashes"] > 0 and figures["retire"] == 1, figures
