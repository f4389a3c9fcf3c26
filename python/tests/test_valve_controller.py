import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from types import SimpleNamespace

import pytest
import valve_controller
from conftest import FAST_SETTINGS

import nexmoor
from nexmoor.binary import run_command
from nexmoor.documents import ScheduleSegment

FIRST, LAST = (0, 0), (1, 2)


@pytest.fixture
def mesh(irrigation):
    with irrigation.start_mesh(period="4s", input_window="500ms") as mesh:
        assert mesh.set_parameter("quota_m3", 3) == "acknowledged"
        mesh_id = mesh.agents[FIRST].get_mesh_id()
        yield mesh
    for path in valve_controller.STATE_DIRECTORY.glob(f"valve.{mesh_id[:16]}.*"):
        path.unlink()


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


class ScriptedSite:
    """An agent, a valve and their clocks in virtual time. Each cycle of 100 s is bound after 20 s, with 1 m3."""

    def __init__(self, monkeypatch):
        self.true_s, self.end_s, self.clock_error_s, self.mesh_error_s = 100_050.0, 0.0, 0.0, 0.0
        self.allocation_m3, self.has_rounds, self.is_disk_full = 1.0, True, False
        self.events, self.deliveries, self.pause_s, self.first_round = [], [], 0.0, 0
        self.schedule, self.outage_path = nexmoor.Schedule(100.0, 0.0, 10.0), None
        self.is_agent_down, self.catch_up_round, self.absent, self.checkpoint_path = False, 0, [], None
        clock = SimpleNamespace(
            time=lambda: self.true_s + self.clock_error_s,
            clock_gettime=lambda _: self.true_s - 100_000,
            sleep=self.advance_time,
            CLOCK_BOOTTIME=time.CLOCK_BOOTTIME,
        )
        monkeypatch.setattr(valve_controller, "time", clock)

    def advance_time(self, duration_s):
        self.true_s += max(duration_s, 0.001)
        while self.events and self.events[0][0] <= self.true_s:
            vars(self).update(self.events.pop(0)[1])
        if self.true_s >= self.end_s:
            raise KeyboardInterrupt

    def run_until(self, end_s, *events, outage_m3=0.0):
        """Each event is a time and the attributes that change then."""
        self.end_s, self.events = end_s, list(events)
        with pytest.raises(KeyboardInterrupt):
            valve_controller.run_controller(
                self,
                self,
                valve_controller.OutageSchedule(outage_m3, 200.0),
                self.checkpoint_path,
                self.outage_path,
            )

    def get_schedule(self):
        return self.schedule

    def get_mesh_id(self):
        return "a" * 64

    def get_status(self):
        if self.is_agent_down:
            raise nexmoor.NexmoorError("connection refused")
        mesh_time_s, latest_round = self.true_s + self.mesh_error_s, int(self.true_s - 20) // 100
        return SimpleNamespace(
            mesh_time_unix_s=mesh_time_s,
            round=self.first_round + latest_round,
            device="valve",
            catch_up_round=self.catch_up_round if self.catch_up_round <= latest_round else None,
        )

    def submit_input(self, values, timeout_s):
        if self.is_disk_full:
            raise nexmoor.RefusedError("the disk is full", 507, "write_failed", None)

    def get_answer(self, stage):
        cycle, elapsed_s = divmod(int(self.true_s), 100)
        is_offered = self.has_rounds and elapsed_s >= 20 and self.mesh_error_s == 0
        return SimpleNamespace(
            round=self.first_round + cycle,
            binding_cycle=cycle if is_offered else None,
            get_settled_scalar=lambda: self.allocation_m3,
            explanation="",
            absent=self.absent,
        )

    def wait_for_binding_answer(self, stage, timeout_s, min_cycle):
        self.advance_time(min(timeout_s, 1.0))
        answer = self.get_answer(stage)
        if answer.binding_cycle is None or answer.binding_cycle < min_cycle:
            raise nexmoor.WaitTimeoutError("timed out", answer)
        pause_s, self.pause_s = self.pause_s, 0.0
        self.advance_time(pause_s)
        return answer

    def read_moisture(self):
        return 0.3

    def deliver_water(self, volume_m3):
        self.deliveries.append((int(self.true_s) // 100, volume_m3))

    def close_valve(self):
        pass


@pytest.fixture
def site(monkeypatch):
    return ScriptedSite(monkeypatch)


@pytest.mark.parametrize("is_agent_wrong", [False, True])
def test_a_reboot_with_a_clock_that_is_behind_delivers_no_cycle_twice(site, is_agent_wrong):
    site.run_until(100_130)
    site.clock_error_s, site.mesh_error_s = -3600, -3600 * is_agent_wrong
    site.run_until(100_290, (100_140, {"clock_error_s": 0, "mesh_error_s": 0}))
    assert site.deliveries == [(1001, 1.0), (1002, 1.0)]


def test_a_reply_that_a_pause_has_outdated_is_not_delivered(site):
    site.run_until(100_390, (100_100, {"pause_s": 90}))
    assert site.deliveries == [(1002, 1.0), (1003, 1.0)]


@pytest.mark.parametrize("is_agent_wrong", [False, True])
def test_deliveries_resume_after_the_clock_has_jumped_ahead_and_back(site, is_agent_wrong):
    jump = {"clock_error_s": 86_400, "mesh_error_s": 86_400 * is_agent_wrong}
    site.run_until(100_390, (100_150, jump), (100_160, {"clock_error_s": 0, "mesh_error_s": 0}))
    assert site.deliveries == [(1001, 1.0), (1002, 1.0), (1003, 1.0)]


@pytest.mark.parametrize("fault", [{"is_disk_full": True}, {"clock_error_s": 3600}])
def test_no_outage_water_is_delivered_beside_a_binding_round(site, fault):
    vars(site).update(fault, allocation_m3=0.0)
    site.run_until(100_690, outage_m3=2.0)
    assert site.deliveries == []


def test_a_submission_that_times_out_does_not_hide_the_binding_round(site):
    def submit_input(values, timeout_s):
        site.advance_time(5.0)
        raise nexmoor.NoReplyError("timed out")

    site.submit_input = submit_input
    site.run_until(100_390, outage_m3=2.0)
    assert site.deliveries == [(1001, 1.0), (1002, 1.0), (1003, 1.0)]


@pytest.mark.parametrize("failure_s", [100_100, 100_120])
@pytest.mark.parametrize("method_name", ["get_status", "submit_input", "wait_for_binding_answer"])
def test_one_request_timeout_skips_no_cycle(site, method_name, failure_s):
    method, errors = getattr(site, method_name), [nexmoor.NoReplyError("timed out")]

    def call_method(*arguments, **options):
        if errors and site.true_s >= failure_s:
            site.advance_time(5.0)
            raise errors.pop()
        return method(*arguments, **options)

    setattr(site, method_name, call_method)
    site.run_until(100_290)
    assert (site.deliveries, errors) == ([(1001, 1.0), (1002, 1.0)], [])


def test_outage_water_is_delivered_within_its_own_cycle(site):
    site.has_rounds = False
    site.run_until(100_490, (100_410, {"has_rounds": True}), outage_m3=2.0)
    assert site.deliveries == [(1002, 2.0), (1003, 2.0), (1004, 1.0)]


def test_a_pause_until_the_end_of_a_bound_cycle_delivers_no_outage_water(site):
    site.has_rounds, site.allocation_m3 = False, 0.0
    site.run_until(100_450, (100_299, {"true_s": 100_397, "has_rounds": True}), outage_m3=2.0)
    assert site.deliveries == [(1002, 2.0)]


def test_deliveries_resume_in_a_new_mesh_whose_rounds_start_again(site):
    site.run_until(100_390, (100_150, {"first_round": -1000}))
    assert site.deliveries == [(1001, 1.0), (1002, 1.0), (1003, 1.0)]


@pytest.mark.parametrize("outage_m3", [0.0, 2.0])
def test_a_start_before_the_binding_round_delivers_that_cycle(site, outage_m3):
    site.true_s = 100_105.0
    site.run_until(100_290, outage_m3=outage_m3)
    assert site.deliveries == [(1001, 1.0), (1002, 1.0)]


@pytest.mark.parametrize("restart_s", [100_110, 100_180])
def test_a_cycle_is_delivered_after_its_agent_has_restarted(site, restart_s):
    site.run_until(100_290, (100_105, {"is_agent_down": True}), (restart_s, {"is_agent_down": False}))
    assert site.deliveries == [(1001, 1.0), (1002, 1.0)]


@pytest.mark.parametrize("start_s", [100_030.0, 100_105.0])
def test_a_reboot_delivers_from_the_round_in_which_the_agent_catches_up(site, start_s):
    site.true_s, site.catch_up_round = start_s, 1001
    site.run_until(100_290)
    assert site.deliveries == [(1001, 1.0), (1002, 1.0)]


def test_a_restart_after_outage_water_delivers_no_late_round_of_that_cycle(site):
    site.has_rounds = False
    site.run_until(100_296, outage_m3=2.0)
    site.true_s = 100_296.0
    site.run_until(100_390, (100_298, {"has_rounds": True, "first_round": 1}), outage_m3=2.0)
    assert site.deliveries == [(1002, 2.0), (1003, 1.0)]


@pytest.mark.parametrize("stop_s", [100_060, 100_115, 100_125])
@pytest.mark.parametrize("catch_up_round", [0, 1001])
def test_restarts_after_the_binding_round_deliver_it_exactly_once(site, tmp_path, stop_s, catch_up_round):
    site.checkpoint_path, site.catch_up_round = tmp_path / "checkpoint", catch_up_round
    site.run_until(stop_s)
    for start_s in [100_140.0, 100_160.0]:
        site.true_s = start_s
        site.run_until(start_s + 10)
    assert site.deliveries == [(1001, 1.0)]


@pytest.mark.parametrize("first_allocation_m3", [0.0, 1.0])
def test_restarts_across_two_consecutive_rounds_deliver_each_once(site, tmp_path, first_allocation_m3):
    site.checkpoint_path = tmp_path / "checkpoint"
    site.run_until(100_090)
    for start_s in [100_140.0, 100_240.0, 100_260.0]:
        site.true_s, site.allocation_m3 = start_s, first_allocation_m3 if start_s < 100_200 else 1.0
        site.run_until(start_s + 10)
    assert site.deliveries == [(1001, 1.0)] * (first_allocation_m3 > 0) + [(1002, 1.0)]


def test_a_stale_checkpoint_permits_no_second_delivery_of_the_next_cycle(site, tmp_path):
    site.run_until(100_230)
    site.checkpoint_path, site.mesh_error_s = tmp_path / "checkpoint", -100
    valve_controller.Checkpoint(site.checkpoint_path).write_statement([1000, 1001], 1000)
    site.read_moisture, site.delete_input = lambda: float("not a number"), lambda timeout_s: None
    site.run_until(100_240)
    site.mesh_error_s, site.read_moisture = 0, lambda: 0.3
    site.run_until(100_290)
    assert site.deliveries == [(1001, 1.0), (1002, 1.0)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/valve/checkpoint_skips_billed_cycle.md"
)
def test_a_reboot_during_the_catch_up_skips_no_billed_cycle(site, tmp_path):
    site.checkpoint_path, site.true_s, site.catch_up_round = tmp_path / "checkpoint", 100_101.0, 1001
    site.run_until(100_115)
    # The second boot catches up in the round after the binding one.
    site.true_s, get_status = 100_140.0, site.get_status
    site.get_status = lambda: SimpleNamespace(**vars(get_status()) | {"round": 1002, "catch_up_round": 1002})
    site.run_until(100_190)
    assert site.deliveries == [(1001, 1.0)]


@pytest.mark.parametrize("byte_count", [0, 10, None])
def test_a_damaged_or_restored_checkpoint_causes_no_second_delivery(site, tmp_path, byte_count):
    site.checkpoint_path = tmp_path / "checkpoint"
    site.run_until(100_110)
    backup = site.checkpoint_path.read_bytes()
    site.run_until(100_130)
    time.sleep(1.1 * valve_controller.MAX_WRITE_DURATION_S)
    site.checkpoint_path.write_bytes(backup[:byte_count])
    site.run_until(100_290)
    assert site.deliveries == [(1001, 1.0), (1002, 1.0)]


def test_a_failed_disk_skips_only_the_cycles_that_its_checkpoint_names(site, tmp_path, monkeypatch):
    def fail_sync(_file):
        raise OSError("input/output error")

    site.checkpoint_path = tmp_path / "checkpoint"
    site.run_until(100_110)
    monkeypatch.setattr(valve_controller.os, "fsync", fail_sync)
    site.run_until(100_490)
    assert site.deliveries == [(1003, 1.0), (1004, 1.0)]


@pytest.mark.parametrize(("catch_up_round", "is_billed"), [(1000, True), (1001, False)])
def test_an_absent_device_delivers_only_a_round_that_the_ledger_bills(site, catch_up_round, is_billed):
    site.absent, site.catch_up_round = ["valve"], catch_up_round
    answer, site.true_s = site.get_answer("allocation"), 100_150.0
    assert valve_controller.MeshState(used_round=0).claim_round(site, answer) == is_billed


def test_the_status_names_the_round_in_which_a_restarted_agent_caught_up(mesh):
    mesh.agents[FIRST].submit_input({"moisture": 0.3, **valve_controller.DEMAND_SETTINGS})
    former_round = mesh.agents[FIRST].wait_for_answer("mean_moisture", fresh=True).round
    mesh.kill_agent(FIRST)
    mesh.start_agent(FIRST)
    mesh.agents[FIRST].wait_for_answer("mean_moisture")
    status = mesh.agents[FIRST].get_status()
    assert former_round < status.catch_up_round <= status.round


def test_a_sensor_error_does_not_restart_the_outage_time(site):
    site.has_rounds, site.delete_input = False, lambda timeout_s: None
    site.read_moisture = lambda: float("" if 100_300 <= site.true_s < 100_301 else "0.3")
    site.run_until(100_599, outage_m3=2.0)
    assert site.deliveries == [(1002, 2.0), (1004, 2.0), (1005, 2.0)]


def test_cycles_with_a_binding_round_and_a_failed_sensor_are_no_outage(site):
    site.delete_input = lambda timeout_s: None
    site.read_moisture = lambda: float("" if site.true_s < 100_400 else "0.3")
    site.run_until(100_599, (100_400, {"has_rounds": False}), outage_m3=2.0)
    assert site.deliveries == [(1005, 2.0)]


def test_a_withdrawal_without_a_reply_is_no_outage(site):
    def delete_input(timeout_s):
        raise nexmoor.NoReplyError("timed out")

    site.delete_input, site.read_moisture = delete_input, lambda: float("")
    site.run_until(100_599, outage_m3=2.0)
    assert site.deliveries == []


@pytest.mark.parametrize("has_restart", [False, True])
def test_a_start_without_the_agent_delivers_outage_water_once_in_each_cycle(site, tmp_path, has_restart):
    site.checkpoint_path, site.outage_path = tmp_path / "checkpoint", tmp_path / "outage"
    site.run_until(100_105, outage_m3=2.0)
    site.is_agent_down = True
    if has_restart:
        site.run_until(100_409, outage_m3=2.0)
    site.run_until(100_590, (100_410, {"is_agent_down": False}), outage_m3=2.0)
    site.true_s = 100_605.0
    site.run_until(100_690, outage_m3=2.0)
    assert site.deliveries == [(1003, 2.0), (1004, 2.0), (1005, 1.0), (1006, 1.0)]


@pytest.mark.parametrize("mesh_error_s", [-3600, 3600])
def test_a_reboot_with_a_wrong_mesh_time_keeps_the_checkpoint(site, tmp_path, mesh_error_s):
    site.checkpoint_path = tmp_path / "checkpoint"
    site.run_until(100_115)
    site.true_s, site.mesh_error_s = 100_140.0, mesh_error_s
    site.run_until(100_290, (100_142, {"mesh_error_s": 0}))
    assert site.deliveries == [(1001, 1.0), (1002, 1.0)]


def test_a_run_that_cannot_open_the_checkpoint_causes_no_second_delivery(site, tmp_path, monkeypatch):
    def fail_open(*_arguments, **_options):
        raise PermissionError("permission denied")

    site.checkpoint_path = tmp_path / "checkpoint"
    site.run_until(100_110)
    with monkeypatch.context() as patch:
        patch.setattr(valve_controller.Path, "open", fail_open)
        site.run_until(100_130)
    site.run_until(100_190)
    assert site.deliveries == [(1001, 1.0)]


@pytest.fixture
def run_main(site, tmp_path, monkeypatch):
    """Returns a function that runs `main` until `end_s`, with a sensor file in `directory_name`."""
    monkeypatch.setattr(valve_controller, "STATE_DIRECTORY", tmp_path)
    monkeypatch.setattr(nexmoor, "Agent", lambda *_arguments, **_options: site)
    monkeypatch.setattr(valve_controller, "FileDevice", lambda _path: site)
    monkeypatch.setattr(valve_controller.signal, "signal", lambda *_arguments: None)
    site.address = "127.0.0.1:1"

    def run_until(end_s, directory_name, *options):
        site.end_s, directory = end_s, tmp_path / directory_name
        directory.mkdir(exist_ok=True)
        monkeypatch.setattr(sys, "argv", ["valve_controller.py", str(directory / "moisture"), *options])
        with pytest.raises(KeyboardInterrupt):
            valve_controller.main()

    return run_until


def test_all_spellings_of_an_address_share_one_checkpoint(site, run_main):
    for address, end_s in ("127.0.0.1:1", 100_110), ("localhost:1", 100_130), ("127.0.0.1:1", 100_190):
        site.address = address
        run_main(end_s, "service")
    assert site.deliveries == [(1001, 1.0)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/valve/valve_stays_open_after_agent_failure.md"
)
def test_a_failure_of_the_agent_ends_a_delivery(site):
    close_times_s = []
    site.close_valve = lambda: close_times_s.append(site.true_s)
    site.run_until(100_190, (100_130, {"is_agent_down": True}))
    assert any(100_130 <= time_s < 100_145 for time_s in close_times_s)


def test_outage_water_under_a_wrong_time_blocks_only_its_true_cycle(site):
    site.mesh_error_s = 250
    site.run_until(100_690, (100_360, {"mesh_error_s": 0}), outage_m3=2.0)
    assert site.deliveries[-4:] == [(1003, 2.0), (1004, 1.0), (1005, 1.0), (1006, 1.0)]


def test_a_boot_with_a_time_in_the_next_cycle_skips_no_round(site):
    site.true_s, site.mesh_error_s = 100_101.0, 100
    site.run_until(100_290, (100_102, {"mesh_error_s": 0}))
    assert site.deliveries == [(1001, 1.0), (1002, 1.0)]


def test_a_run_with_another_directory_causes_no_second_delivery(site, run_main):
    for directory_name, end_s in ("service", 100_110), ("manual", 100_130), ("service", 100_190):
        run_main(end_s, directory_name)
    assert site.deliveries == [(1001, 1.0)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/valve/valve_stale_checkpoint_delivers_twice.md"
)
def test_a_run_with_another_state_directory_causes_no_second_delivery(site, run_main, tmp_path, monkeypatch):
    for directory_name, end_s in ("service", 100_110), ("manual", 100_130), ("service", 100_190):
        monkeypatch.setattr(valve_controller, "STATE_DIRECTORY", tmp_path / directory_name)
        run_main(end_s, directory_name)
    assert site.deliveries == [(1001, 1.0)]


def test_a_run_with_another_directory_delivers_a_round_that_no_run_has_delivered(site, run_main):
    run_main(100_110, "service")
    site.true_s = 100_140.0
    run_main(100_190, "manual")
    assert site.deliveries == [(1001, 1.0)]


def test_the_checkpoint_of_another_mesh_permits_no_delivery(site, run_main):
    run_main(100_110, "service")
    site.true_s, site.get_mesh_id = 100_140.0, lambda: "b" * 64
    run_main(100_290, "service")
    assert site.deliveries == [(1002, 1.0)]


def test_a_run_with_another_directory_skips_a_cycle_with_outage_water(site, run_main):
    run_main(100_105, "service", "--outage-m3=2", "--outage-after-s=200")
    site.is_agent_down = True
    run_main(100_310, "service", "--outage-m3=2", "--outage-after-s=200")
    site.is_agent_down = False
    run_main(100_505, "manual")
    run_main(100_590, "manual")
    assert site.deliveries == [(1003, 2.0), (1004, 1.0), (1005, 1.0)]


@pytest.mark.parametrize(("stop_s", "outage_m3"), [(100_210, 2.0), (100_310, 0.0)])
def test_outage_water_without_the_agent_follows_a_longer_period(site, tmp_path, stop_s, outage_m3):
    site.outage_path, site.allocation_m3 = tmp_path / "outage", 0.0
    site.run_until(100_105, outage_m3=2.0)
    segments = ScheduleSegment(0, 0.0, 100.0, 10.0), ScheduleSegment(1003, 100_300.0, 300.0, 10.0)
    site.schedule = nexmoor.Schedule(300.0, 100.0, 10.0, segments)
    site.run_until(stop_s, outage_m3=outage_m3)
    cycles, site.is_agent_down = [], True
    site.deliver_water = lambda _volume_m3: cycles.append(site.schedule.get_cycle(site.true_s))
    site.run_until(101_400, outage_m3=2.0)
    assert len(cycles) == len(set(cycles)) == 3


def test_a_hung_agent_causes_outage_water_in_every_cycle(site):
    def fail_request():
        site.advance_time(5.0)
        raise nexmoor.NoReplyError("timed out")

    site.run_until(
        100_901, (100_105, {"get_status": fail_request, "get_schedule": fail_request}), outage_m3=2.0
    )
    assert site.deliveries == [(cycle, 2.0) for cycle in range(1002, 1009)]


@pytest.mark.parametrize("period_s", [2, 4, 8, 12, 20, 24])
def test_a_hung_agent_causes_outage_water_in_every_short_cycle(site, period_s):
    def fail_request():
        site.advance_time(site.timeout_s)
        raise nexmoor.NoReplyError("timed out")

    cycles, site.timeout_s, site.has_rounds = [], valve_controller.REQUEST_TIMEOUT_S, False
    site.schedule = nexmoor.Schedule(period_s, 0.0, 0.5)
    site.deliver_water = lambda _volume_m3: cycles.append(site.schedule.get_cycle(site.true_s))
    site.run_until(
        100_560, (100_105, {"get_status": fail_request, "get_schedule": fail_request}), outage_m3=2.0
    )
    end_cycle = 100_560 // period_s
    assert cycles[-10:] == list(range(end_cycle - 10, end_cycle))
