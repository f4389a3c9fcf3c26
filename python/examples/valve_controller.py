"""A valve controller beside one agent. Replace FileDevice with your hardware's driver.

Each cycle it submits a reading, claims its allocation, delivers it, and reports the metered volume, which the ledger
bills. The agent grants a cycle only once, so no restart, second run or wrong clock delivers a grant twice.
The valve closes early at the cycle's end, when the agent has failed for 10 s, and when the controller exits.

Usage: python valve_controller.py MOISTURE_FILE [--agent HOST:PORT] [--outage-m3-per-hour RATE] [--outage-after-s SECONDS]
"""

import argparse
import contextlib
import json
import logging
import math
import os
import signal
import sys
import time
import uuid
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple, Protocol

import nexmoor

DEMAND_SETTINGS = {"priority": 1.0, "min_m3": 0.0, "max_m3": 4.0}
REQUEST_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.5
# A restart of the agent, as for an upgrade, ends no delivery.
AGENT_FAILURE_TIMEOUT_S = 10.0
MAX_REPORT_AGE_S = 300 * 86400.0
# Outage water flows in this last part of a cycle, since the binding round may come until then.
OUTAGE_FRACTION = 0.25
# It paces the outage water until the agent has replied.
DEFAULT_SCHEDULE = nexmoor.Schedule(period_s=300.0, schedule_offset_s=0.0, input_window_s=0.0)
# These refusals of a claim are no outage.
BOUND_CYCLE_CODES = {"already_claimed", "claim_history_unknown", "input_outdated", "write_failed"}

logger = logging.getLogger("valve_controller")


def read_boot_clock() -> float:
    """Returns seconds that no clock step changes, and that run on while this process is paused."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Device(Protocol):
    def read_moisture(self) -> float: ...

    def open_valve(self, volume_m3: float, duration_s: float) -> None:
        """Returns at once. The hardware must close the valve by itself at the first of the two limits."""

    def is_valve_open(self) -> bool: ...

    def close_valve(self) -> float:
        """Returns the volume that has passed the meter since `open_valve`."""


class FileDevice:
    """Reads the moisture from a text file, prints the valve's commands, and simulates a constant flow."""

    def __init__(self, moisture_path: Path, flow_m3_per_s: float) -> None:
        self.moisture_path, self.flow_m3_per_s = moisture_path, flow_m3_per_s
        self.start_s, self.limit_m3 = 0.0, 0.0

    def read_moisture(self) -> float:
        return float(self.moisture_path.read_text())

    def read_meter(self) -> float:
        return min((read_boot_clock() - self.start_s) * self.flow_m3_per_s, self.limit_m3)

    def open_valve(self, volume_m3: float, duration_s: float) -> None:
        self.start_s, self.limit_m3 = read_boot_clock(), min(volume_m3, duration_s * self.flow_m3_per_s)
        print(f"open for {volume_m3:.3f} m3", flush=True)

    def is_valve_open(self) -> bool:
        return self.read_meter() < self.limit_m3

    def close_valve(self) -> float:
        volume_m3, self.limit_m3 = self.read_meter(), 0.0
        print(f"close after {volume_m3:.3f} m3", flush=True)
        return volume_m3


@dataclass(frozen=True)
class OutageSchedule:
    """Delivers `m3_per_hour`, in one portion each cycle, once there has been no binding round for `after_s`.

    It keeps a crop alive through a long outage. It is off by default because that water is outside the quota:
    turn it on only with a rate that the cooperative has set aside. See journal/decisions/billing.md.
    """

    m3_per_hour: float = 0.0
    after_s: float = 6 * 3600.0


class Report(NamedTuple):
    volume_m3: float
    cycle: int | None
    """The cycle of the grant, or None for outage water."""
    boot_s: float
    """When the valve opened. It may close after the end of its cycle."""


class ReportQueue:
    """The reports that the agent has not stored yet. Their files let a later run send them, and permit nothing."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.reports = directory, dict[str, Report]()
        for path in directory.glob("*.json"):
            try:
                volume_m3, cycle, unix_s = json.loads(path.read_text())
                # Any other age results from a clock that was not set.
                age_s = time.time() - unix_s
                boot_s = read_boot_clock() - (age_s if 0 < age_s < MAX_REPORT_AGE_S else 0.0)
                if not math.isfinite(volume_m3):
                    raise ValueError(f"the volume is {volume_m3}")
                self.reports[path.stem] = Report(float(volume_m3), cycle, boot_s)
            except (OSError, TypeError, ValueError) as error:
                logger.warning("the report %s cannot be read, so its water is not billed: %s", path, error)

    def add_report(self, claim_id: str, volume_m3: float, cycle: int | None, age_s: float = 0.0) -> None:
        """`age_s` is the time since the valve opened."""
        if not math.isfinite(volume_m3):
            logger.error("the meter shows %s m3 in cycle %s, so that water is not billed", volume_m3, cycle)
            return
        self.reports[claim_id] = Report(volume_m3, cycle, read_boot_clock() - age_s)
        self.write_report(f"{claim_id}.json", self.reports[claim_id])

    def write_report(self, name: str, report: Report) -> bool:
        """Returns whether the file `name` holds `report`."""
        try:
            self.directory.mkdir(exist_ok=True)
            with (self.directory / name).open("w") as file:
                json.dump(
                    [report.volume_m3, report.cycle, time.time() - (read_boot_clock() - report.boot_s)], file
                )
                file.flush()
                os.fsync(file)
        except OSError as error:
            logger.warning("the report of %s m3 cannot be written: %s", report.volume_m3, error)
            return False
        return True

    def send_reports(self, agent: nexmoor.Agent) -> None:
        """Raises NexmoorError if a report remains. A refused one moves to a `.refused` file for the operator."""
        for claim_id, (volume_m3, cycle, boot_s) in list(self.reports.items()):
            age_s = read_boot_clock() - boot_s if cycle is None else None
            try:
                agent.report_delivery(claim_id, volume_m3, cycle=cycle, age_s=age_s)
            except nexmoor.RefusedError as error:
                if error.status not in (HTTPStatus.CONFLICT, HTTPStatus.UNPROCESSABLE_ENTITY):
                    raise
                name = f"{claim_id}.refused"
                logger.error("%s m3 in cycle %s are not billed, see %s: %s", volume_m3, cycle, name, error)
                if not self.write_report(name, self.reports[claim_id]):
                    continue
            del self.reports[claim_id]
            with contextlib.suppress(OSError):
                (self.directory / f"{claim_id}.json").unlink()


class Controller:
    def __init__(
        self, agent: nexmoor.Agent, device: Device, outage: OutageSchedule, report_directory: Path
    ) -> None:
        self.agent, self.device, self.outage = agent, device, outage
        self.queue = ReportQueue(report_directory)
        self.schedule, self.mesh_offset_s = DEFAULT_SCHEDULE, 0.0
        self.outage_start_s = read_boot_clock()
        # It is known only if the agent has replied in this cycle, so that a hung one gets no further request.
        self.allocation_stage: str | None = None
        # A retired agent exits, which looks like a failure. No water without it could be billed, also in a later run.
        self.retirement_path = report_directory / "retired"
        self.is_retired = os.path.exists(self.retirement_path)

    def read_status(self) -> nexmoor.Status:
        """Returns the agent's status, and remembers whether the device is being retired."""
        status = self.agent.get_status()
        if status.is_retiring != self.is_retired:
            self.is_retired = status.is_retiring
            with contextlib.suppress(OSError):
                if self.is_retired:
                    logger.warning("the device is being retired, so it delivers no more water")
                    self.retirement_path.parent.mkdir(exist_ok=True)
                    self.retirement_path.touch()
                else:
                    self.retirement_path.unlink()
        return status

    def get_mesh_time(self) -> float:
        return read_boot_clock() + self.mesh_offset_s

    def get_cycle(self) -> int:
        return self.schedule.get_cycle(self.get_mesh_time())

    def synchronize_agent(self) -> None:
        """Reads the mesh's time and schedule, and sends the waiting reports."""
        # Reading the boot clock first keeps a delayed reply from making the time too early.
        boot_s = read_boot_clock()
        offset_s = self.read_status().mesh_time_unix_s - boot_s
        self.schedule, self.mesh_offset_s = self.agent.get_schedule(), offset_s
        if self.outage.m3_per_hour > 0:
            # A hung agent must leave time for the outage water of a short cycle.
            period_s = self.schedule.period_s
            self.agent.timeout_s = min(period_s * OUTAGE_FRACTION / 2, REQUEST_TIMEOUT_S)
        self.queue.send_reports(self.agent)

    def submit_reading(self) -> bool:
        """Returns whether the sensor works. If not, it withdraws the previous reading, which would still count."""
        try:
            # The scheduled round counts a stored input too, so no acknowledgment is needed.
            self.agent.submit_input({"moisture": self.device.read_moisture(), **DEMAND_SETTINGS}, timeout_s=0)
            return True
        except nexmoor.NexmoorError as error:
            logger.warning("the reading was not stored: %s", error)
            # After any other failure, the round counts this reading or the previous one.
            if getattr(error, "status", None) != HTTPStatus.UNPROCESSABLE_ENTITY:
                return True
        except (OSError, ValueError) as error:
            logger.warning("no valid reading: %s", error)
        with contextlib.suppress(nexmoor.NexmoorError):
            self.agent.delete_input(timeout_s=0)
        return False

    def check_agent(self, reply_s: float) -> float:
        """Returns the boot time of the agent's latest reply after `reply_s`. Raises NexmoorError if it has failed."""
        try:
            self.read_status()
        except nexmoor.NexmoorError:
            if read_boot_clock() - reply_s >= AGENT_FAILURE_TIMEOUT_S:
                raise
            return reply_s
        return read_boot_clock()

    def check_outage_end(self) -> None:
        """Follows a retirement, and restarts the outage time if this cycle has had its binding round meanwhile."""
        if self.allocation_stage is None:
            return
        with contextlib.suppress(nexmoor.NexmoorError):
            self.read_status()
            if self.agent.get_binding_answer(self.allocation_stage).binding_cycle == self.get_cycle():
                self.outage_start_s = read_boot_clock()

    def deliver_water(self, claim_id: str, volume_m3: float, end_boot_s: float, cycle: int | None) -> None:
        """Delivers up to `volume_m3` until `end_boot_s`, and reports it. `cycle` is None for outage water."""
        start_s = reply_s = read_boot_clock()
        try:
            if volume_m3 > 0 and not self.is_retired and (duration_s := end_boot_s - read_boot_clock()) > 0:
                self.device.open_valve(volume_m3, duration_s)
                while self.device.is_valve_open() and (duration_s := end_boot_s - read_boot_clock()) > 0:
                    time.sleep(min(duration_s, POLL_INTERVAL_S))
                    if cycle is None:
                        self.check_outage_end()
                    else:
                        reply_s = self.check_agent(reply_s)
                    if self.is_retired:
                        break
            else:
                volume_m3 = 0.0
        except nexmoor.NexmoorError as error:
            logger.warning("the agent failed, so the valve closes early: %s", error)
        finally:
            metered_m3 = self.device.close_valve() if volume_m3 > 0 else 0.0
            self.queue.add_report(claim_id, metered_m3, cycle, read_boot_clock() - start_s)
            with contextlib.suppress(nexmoor.NexmoorError):
                self.queue.send_reports(self.agent)

    def claim_cycle(self, cycle: int, end_s: float) -> nexmoor.Grant | None:
        """Claims `cycle` until the mesh time `end_s`. Any sign of its binding round restarts the outage time."""
        claim_id, is_waiting, self.allocation_stage = uuid.uuid4().hex, True, None
        while is_waiting and self.get_cycle() == cycle:
            # The last request follows the end of the wait, which a pause may have skipped.
            remaining_s = end_s - self.get_mesh_time()
            is_waiting, timeout_s = remaining_s > 0, min(max(remaining_s, 0.0), REQUEST_TIMEOUT_S)
            try:
                # Outage water is reported first, so that the agent refuses a claim of the same cycle.
                self.synchronize_agent()
                grant = self.agent.claim_cycle(claim_id, cycle=cycle, timeout_s=timeout_s)
            except nexmoor.WaitTimeoutError as error:
                self.allocation_stage = error.answer.stage
                # A partial binding round, such as an infeasible one, is no outage.
                if error.answer.binding_cycle == cycle:
                    self.outage_start_s = read_boot_clock()
            except nexmoor.NexmoorError as error:
                logger.warning("cycle %s was not granted: %s", cycle, error)
                status = getattr(error, "status", None)
                if getattr(error, "code", "") in BOUND_CYCLE_CODES:
                    self.outage_start_s = read_boot_clock()
                if status == HTTPStatus.CONFLICT or self.get_mesh_time() >= end_s:
                    break
                time.sleep(min(timeout_s, POLL_INTERVAL_S))
            else:
                self.outage_start_s = read_boot_clock()
                return grant
        return None

    def run_cycle(self, cycle: int, is_whole: bool) -> None:
        """`is_whole` is whether this run has seen the start of `cycle`, so that no earlier run has delivered in it."""
        start_s, end_s = map(self.schedule.get_cycle_start, (cycle, cycle + 1))
        outage_m3 = min(self.outage.m3_per_hour * (end_s - start_s) / 3600, DEMAND_SETTINGS["max_m3"])
        outage_s, previous_start_s = end_s - (end_s - start_s) * OUTAGE_FRACTION, self.outage_start_s
        has_reading = self.submit_reading()
        if outage_m3 > 0 and not is_whole and self.get_mesh_time() >= outage_s:
            # An earlier run may have delivered outage water without reporting it.
            return
        is_outage_due = end_s - self.mesh_offset_s - self.outage_start_s >= self.outage.after_s
        is_outage_due &= outage_m3 > 0 and is_whole and has_reading
        if grant := self.claim_cycle(cycle, outage_s if is_outage_due else end_s):
            # The first limit holds after a pause of this process, and the second after a step of the mesh's time.
            end_boot_s = min(
                grant.valid_until_unix_s - self.mesh_offset_s, read_boot_clock() + grant.valid_for_s
            )
            self.deliver_water(grant.claim_id, grant.granted if has_reading else 0.0, end_boot_s, grant.cycle)
        elif (
            is_outage_due
            and not self.is_retired
            and self.outage_start_s == previous_start_s
            and outage_s <= self.get_mesh_time() < end_s
        ):
            self.deliver_water(uuid.uuid4().hex, outage_m3, end_s - self.mesh_offset_s, None)
            while self.outage_start_s == previous_start_s and outage_s <= self.get_mesh_time() < end_s:
                self.check_outage_end()
                time.sleep(min(max(end_s - self.get_mesh_time(), 0.0), POLL_INTERVAL_S))

    def run_cycles(self) -> None:
        """Runs until an exception."""
        self.device.close_valve()
        previous_cycle = None
        while True:
            with contextlib.suppress(nexmoor.NexmoorError):
                self.synchronize_agent()
            if (cycle := self.get_cycle()) != previous_cycle:
                self.run_cycle(cycle, is_whole=previous_cycle == cycle - 1)
                previous_cycle = cycle
            else:
                remaining_s = self.schedule.get_cycle_start(cycle + 1) - self.get_mesh_time()
                time.sleep(min(max(remaining_s, 0.0), REQUEST_TIMEOUT_S))


def main() -> None:
    parser = argparse.ArgumentParser(description="Opens a valve by the mesh's binding allocation.")
    parser.add_argument("moisture_file", type=Path, help="a text file that holds the moisture, from 0 to 1")
    parser.add_argument("--agent", default="127.0.0.1:7411", help="the agent's HOST:PORT")
    parser.add_argument("--flow-m3-per-s", type=float, default=0.1, help="the flow of the simulated valve")
    parser.add_argument(
        "--outage-m3-per-hour",
        type=float,
        default=OutageSchedule.m3_per_hour,
        help="the water in a long outage, outside the quota",
    )
    parser.add_argument(
        "--outage-after-s",
        type=float,
        default=OutageSchedule.after_s,
        help="the time without a binding round until --outage-m3-per-hour applies",
    )
    # Otherwise the former option --outage-m3, a volume for each cycle, would pass as an abbreviation.
    parser.allow_abbrev = False
    arguments = parser.parse_args()
    outage = OutageSchedule(arguments.outage_m3_per_hour, arguments.outage_after_s)
    if not (0 <= outage.m3_per_hour < math.inf and outage.after_s >= 0 and arguments.flow_m3_per_s > 0):
        parser.error(
            "--outage-m3-per-hour and --outage-after-s must be at least 0, and --flow-m3-per-s above 0"
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    agent = nexmoor.Agent(arguments.agent, timeout_s=REQUEST_TIMEOUT_S)
    device = FileDevice(arguments.moisture_file, arguments.flow_m3_per_s)
    Controller(agent, device, outage, Path(f"{arguments.moisture_file}.unreported")).run_cycles()


if __name__ == "__main__":
    main()
