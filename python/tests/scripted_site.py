"""An agent, a valve and their clocks in virtual time, for the valve controller's tests."""

import time
from types import SimpleNamespace

import pytest
import valve_controller

import nexmoor


class ScriptedSite:
    """Each cycle of 100 s is bound after 20 s, with 1 m3, and cycle 1000 is claimed. The agent's claims and reports outlast every run."""

    def __init__(self, monkeypatch, report_directory):
        self.true_s, self.end_s, self.clock_error_s, self.mesh_error_s = 100_095.0, 0.0, 0.0, 0.0
        self.allocation_m3, self.has_rounds, self.is_settled, self.flow_m3_per_s = 1.0, True, True, 1.0
        self.is_agent_down, self.is_agent_hung, self.is_disk_full, self.moisture = False, False, False, "0.3"
        self.schedule, self.report_directory = nexmoor.Schedule(100.0, 0.0, 10.0), report_directory
        self.events, self.pause_s, self.timeout_s, self.opening = [], 0.0, 5.0, None
        self.refusal_code, self.is_retiring, self.round_s = None, False, 20.0
        # The cycle and metered volume of each opening, the claim of each cycle, and the reports by claim.
        self.deliveries, self.claims, self.reports = [], {1000: "an earlier run"}, {}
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
            self.end_s = float("inf")
            raise KeyboardInterrupt

    def run_until(self, end_s, *events, outage_m3=0.0):
        """Each event is a time and the attributes that change then. `outage_m3` is the volume of 100 s."""
        self.end_s, self.events = end_s, list(events)
        outage = valve_controller.OutageSchedule(36 * outage_m3, 200.0)
        with pytest.raises(KeyboardInterrupt):
            valve_controller.Controller(self, self, outage, self.report_directory).run_cycles()

    def list_billed_volumes(self):
        return [(cycle, volume_m3) for cycle, volume_m3 in self.reports.values() if volume_m3 > 0]

    def check_agent(self):
        if self.is_agent_hung:
            self.advance_time(self.timeout_s)
        if self.is_agent_down or self.is_agent_hung:
            raise nexmoor.NoReplyError("no reply")

    def check_disk(self):
        self.check_agent()
        if self.is_disk_full:
            raise nexmoor.RefusedError("the disk is full", 507, "write_failed", None)

    def get_schedule(self):
        self.check_agent()
        return self.schedule

    def get_status(self):
        self.check_agent()
        return SimpleNamespace(mesh_time_unix_s=self.true_s + self.mesh_error_s, is_retiring=self.is_retiring)

    def submit_input(self, values, timeout_s):
        self.check_disk()

    def delete_input(self, timeout_s):
        self.check_disk()

    def get_binding_answer(self, stage):
        self.check_agent()
        cycle = self.schedule.get_cycle(self.true_s)
        has_round_ended = self.schedule.get_cycle_start(cycle) + self.round_s <= self.true_s
        is_bound = self.has_rounds and self.mesh_error_s == 0 and has_round_ended
        return SimpleNamespace(stage=stage, binding_cycle=cycle if is_bound else None)

    def claim_cycle(self, claim_id, cycle, timeout_s):
        self.check_agent()
        self.advance_time(min(timeout_s, 1.0))
        if cycle < self.schedule.get_cycle(self.true_s + self.mesh_error_s):
            raise nexmoor.RefusedError("the cycle has ended", 409, "cycle_ended", None)
        has_report = any(other == cycle for other, _ in self.reports.values())
        if has_report or self.claims.get(cycle, claim_id) != claim_id:
            raise nexmoor.RefusedError("the cycle is claimed", 409, "already_claimed", None)
        end_s, answer = self.schedule.get_cycle_start(cycle + 1), self.get_binding_answer("allocation")
        if not (answer.binding_cycle == cycle and self.is_settled):
            raise nexmoor.WaitTimeoutError("timed out", answer)
        if self.refusal_code:
            raise nexmoor.RefusedError("the settled allocation is not granted", 409, self.refusal_code, None)
        self.check_disk()
        self.claims[cycle], volume_m3 = claim_id, self.allocation_m3
        grant = nexmoor.Grant(
            claim_id, "allocation", cycle, cycle, volume_m3, volume_m3, end_s, end_s - self.true_s
        )
        pause_s, self.pause_s = self.pause_s, 0.0
        self.advance_time(pause_s)
        return grant

    def report_delivery(self, claim_id, delivered, cycle, age_s):
        self.check_disk()
        if cycle is None:
            cycle = self.schedule.get_cycle(self.true_s + self.mesh_error_s - age_s)
        assert self.reports.setdefault(claim_id, (cycle, delivered))[1] == delivered

    def read_moisture(self):
        return float(self.moisture)

    def open_valve(self, volume_m3, duration_s):
        self.opening = self.true_s, min(volume_m3, duration_s * self.flow_m3_per_s)

    def is_valve_open(self):
        start_s, limit_m3 = self.opening
        return (self.true_s - start_s) * self.flow_m3_per_s < limit_m3

    def close_valve(self):
        if self.opening is None:
            return 0.0
        (start_s, limit_m3), self.opening = self.opening, None
        volume_m3 = min((self.true_s - start_s) * self.flow_m3_per_s, limit_m3)
        self.deliveries.append((self.schedule.get_cycle(start_s), volume_m3))
        return volume_m3
