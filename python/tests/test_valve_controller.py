import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from types import SimpleNamespace

import pytest
import valve_controller
from conftest import FAST_SETTINGS

from nexmoor.binary import run_command

FIRST, LAST = (0, 0), (1, 2)


@pytest.fixture
def mesh(irrigation):
    with irrigation.start_mesh(period="4s", input_window="500ms") as mesh:
        assert mesh.set_parameter("quota_m3", 3) == "acknowledged"
        yield mesh


def wait_for_cycle(mesh):
    schedule = mesh.agents[FIRST].get_schedule()
    cycle = schedule.get_cycle(time.time()) + 1
    time.sleep(max(0, schedule.get_cycle_start(cycle) - time.time()))
    return schedule, cycle


def request_allocation(agent, read_moisture, schedule, cycle):
    return valve_controller.request_allocation(
        agent, SimpleNamespace(read_moisture=read_moisture), schedule, cycle
    )


@contextmanager
def run_script(agent, tmp_path, *options):
    """Yields the script's commands after the initial one."""
    moisture_path = tmp_path / "moisture"
    moisture_path.write_text("0.3\n")
    command = [sys.executable, valve_controller.__file__, moisture_path, "--agent", agent.address, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "close\n"
            yield (process.stdout.readline().strip() for _ in range(10))
        finally:
            process.terminate()
        assert process.stdout.readlines()[-1] == "close\n"


def test_a_late_valve_does_not_exceed_the_quota(mesh):
    def read_late():
        mesh.agents[LAST].wait_for_binding_answer("allocation", min_cycle=cycle)
        return 0.1

    mesh.agents[LAST].submit_input({"moisture": 0.3, **valve_controller.DEMAND_SETTINGS})
    schedule, cycle = wait_for_cycle(mesh)
    with ThreadPoolExecutor() as executor:
        sensors = {FIRST: lambda: 0.3, LAST: read_late}
        futures = [
            executor.submit(request_allocation, mesh.agents[node], sensor, schedule, cycle)
            for node, sensor in sensors.items()
        ]
    assert [future.result() for future in futures] == pytest.approx([1.5, 1.5])
    assert mesh.agents[LAST].wait_for_answer("allocation").value == pytest.approx(3)


@pytest.mark.parametrize("text", ["nan", "not a number"])
def test_a_failed_sensor_withdraws_the_input(mesh, text):
    agent = mesh.agents[FIRST]
    agent.submit_input({"moisture": 0.3, **valve_controller.DEMAND_SETTINGS})
    assert request_allocation(agent, lambda: float(text), agent.get_schedule(), 0) == 0
    assert agent.get_status().input is None


def test_an_infeasible_round_is_no_outage(mesh):
    mesh.agents[LAST].submit_input({"moisture": 0.3, "priority": 1, "min_m3": 4, "max_m3": 4})
    assert request_allocation(mesh.agents[FIRST], lambda: 0.3, *wait_for_cycle(mesh)) == 0


def test_the_script_delivers_in_an_outage_only_if_asked_to(mesh, tmp_path):
    agent = mesh.agents[FIRST]
    with (
        run_script(agent, tmp_path) as default,
        run_script(agent, tmp_path, "--outage-m3=0.5", "--outage-after-s=8") as scheduled,
    ):
        assert "deliver 2.000 m3" in default
        assert "deliver 2.000 m3" in scheduled
        for node in set(mesh.agents) - {FIRST}:
            mesh.kill_agent(node)
        assert "close" in default
        assert "close" in scheduled
        assert (next(default), next(scheduled)) == ("close", "deliver 0.500 m3")
        mesh.kill_agent(FIRST)
        assert (next(default), next(scheduled)) == ("close", "deliver 0.500 m3")


def test_a_change_of_period_keeps_the_cycle_numbers_and_the_deliveries(mesh, tmp_path):
    agent, plan = mesh.agents[FIRST], mesh.operator_key_path.parent
    with run_script(agent, tmp_path, "--outage-m3=0.5", "--outage-after-s=0") as commands:
        assert "deliver 2.000 m3" in commands
        settings = FAST_SETTINGS | {"period": "6s", "input_window": "1s"}
        options = [f"--set={key}={value}" for key, value in settings.items()]
        run_command("plan", plan.parent / "input", f"--out={plan}", "--schedule-delay=20s", *options)
        agent.update_manifest(plan / "manifest.bin")
        while len((schedule := agent.get_schedule()).segments) < 2:
            next(commands)
        cycle = schedule.segments[1].first_cycle - 1
        for expected_cycle in range(cycle, cycle + 3):
            answer = agent.wait_for_binding_answer("allocation", min_cycle=expected_cycle)
            assert answer.binding_cycle == expected_cycle == schedule.get_cycle(time.time())
        assert schedule.get_cycle_end(time.time()) == schedule.segments[1].start_unix_s + 12
        assert set(commands) == {"deliver 2.000 m3"}
