"""A valve controller beside one agent. It acts only on each cycle's binding round, and fails closed.

Each cycle it submits a reading and waits. The valve closes if no binding allocation settles by the end of the
cycle, or as soon as the sensor or the agent fails before the delivery. Replace FileDevice with your hardware's driver.

It delivers a cycle at most once, and only within that cycle, under any restart, pause or clock. A cycle has one binding
round, and each run delivers the rounds that reach the agent after its start, in ascending order. It delivers an earlier
one only if a checkpoint in STATE_DIRECTORY proves that no run has.

Usage: python valve_controller.py MOISTURE_FILE [--agent HOST:PORT] [--outage-m3 VOLUME] [--outage-after-s SECONDS]
"""

import argparse
import contextlib
import copy
import json
import logging
import math
import os
import signal
import sys
import time
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol
from urllib.parse import quote

import nexmoor

DEMAND_SETTINGS = {"priority": 1.0, "min_m3": 0.0, "max_m3": 4.0}
RETRY_INTERVAL_S = 5.0
REQUEST_TIMEOUT_S = 5.0
# The last request of a cycle with outage water starts this long before its end, so that its timeout ends within it.
OUTAGE_MARGIN_S = REQUEST_TIMEOUT_S + 1.0
RECONNECT_INTERVAL_S = 1.0
MAX_WRITE_DURATION_S = 0.5
MAX_TIME_JITTER_S = 1.0
INVALID_INPUT_STATUS = 422
MAX_CYCLE_COUNT = 10_000
DEVICE_PLACEHOLDER = "{device}"
# All runs for one valve must share the checkpoint, so its path depends on no argument, user or environment variable.
STATE_DIRECTORY = Path("/var/tmp")

logger = logging.getLogger("valve_controller")


class Device(Protocol):
    def read_moisture(self) -> float: ...

    def deliver_water(self, volume_m3: float) -> None:
        """Opens the valve, and returns at once. The valve must close by itself after `volume_m3`."""

    def close_valve(self) -> None: ...


class FileDevice:
    """Reads the moisture from a text file, and prints the valve's commands."""

    def __init__(self, moisture_path: Path) -> None:
        self.moisture_path = moisture_path

    def read_moisture(self) -> float:
        return float(self.moisture_path.read_text())

    def deliver_water(self, volume_m3: float) -> None:
        print(f"deliver {volume_m3:.3f} m3", flush=True)

    def close_valve(self) -> None:
        print("close", flush=True)


@dataclass(frozen=True)
class OutageSchedule:
    """Delivers `volume_m3` in each cycle once there has been no binding round for `after_s`.

    It keeps a crop alive through a long outage. It is off by default because that water is outside the quota:
    turn it on only with a volume that the cooperative has set aside. See journal/decisions/client-contract.md.
    """

    volume_m3: float = 0.0
    after_s: float = 6 * 3600.0


class Checkpoint:
    """A durable statement that no run has delivered water in `cycles`, except by a round up to `used_round`.

    A missing, damaged or copied file states nothing. It names at most two cycles, so neither does an older disk image.
    """

    def __init__(self, path: Path | None = None, current_cycle: int = 0) -> None:
        self.path, self.cycles, self.used_round = path, list[int](), math.inf
        try:
            if path:
                cycles, used_round, change_s = json.loads(path.read_text())
                # No copy can keep the inode's change time.
                if abs(path.stat().st_ctime - change_s) < MAX_WRITE_DURATION_S:
                    self.cycles, self.used_round = list(cycles), float(used_round)
        except (FileNotFoundError, TypeError, ValueError):
            pass
        except OSError:
            # A later run may read the file, so it blocks the cycles that it may name, and permits no round.
            self.cycles, self.used_round = [current_cycle, current_cycle + 1], sys.float_info.max

    def permits_round(self, answer: nexmoor.Answer, status: nexmoor.Status) -> bool:
        """Returns whether the statement proves that no run before it has delivered the round of `answer`."""
        used_round = self.used_round
        if used_round == math.inf and status.catch_up_round is not None:
            # The agent was catching up when the checkpoint was written.
            used_round = status.catch_up_round - 1
        return answer.binding_cycle in self.cycles and answer.round > used_round

    def write_statement(self, cycles: list[int], used_round: float) -> None:
        """Replaces the statement. If the disk fails, the former one stays, since a later run may read it."""
        try:
            if self.path:
                # Unlike a write, the truncation succeeds on a full disk.
                with self.path.open("w") as file:
                    os.fsync(file)
                self.cycles = []
                with self.path.open("w") as file:
                    json.dump([cycles, used_round, os.fstat(file.fileno()).st_ctime], file)
                    file.flush()
                    self.cycles, self.used_round = cycles, used_round
                    os.fsync(file)
        except OSError as error:
            logger.warning("the checkpoint was not written, so a cycle may be skipped: %s", error)


class OutageState:
    """What a run needs to deliver outage water before it has reached its agent, and so knows no cycle."""

    def __init__(self, path: Path | None) -> None:
        self.path, self.period_s = path, math.inf
        self.may_have_delivered = False
        """Whether such a delivery may lie in the current cycle."""
        self.marker_path = ""
        """A file whose existence states the same to the runs with another `path`."""
        with contextlib.suppress(OSError, TypeError, ValueError):
            if path:
                period_s, self.may_have_delivered, *marker_paths = json.loads(path.read_text())
                self.period_s, self.marker_path = float(period_s), "".join(marker_paths)

    def record_delivery(self) -> None:
        """Stores that a delivery follows. `may_have_delivered` tells whether that has succeeded."""
        self.write_state(self.period_s, True, self.marker_path)
        with contextlib.suppress(OSError), open(self.marker_path, "w") as file:
            os.fsync(file)

    def write_state(self, period_s: float, may_have_delivered: bool, marker_path: str) -> None:
        """Replaces the state if it differs. If the disk fails, the former one stays."""
        state = period_s, may_have_delivered, marker_path
        try:
            if self.path and state != (self.period_s, self.may_have_delivered, self.marker_path):
                with self.path.open("w") as file:
                    json.dump(state, file)
                    file.flush()
                    os.fsync(file)
                self.period_s, self.may_have_delivered, self.marker_path = state
        except OSError as error:
            logger.warning("%s was not written, so outage water may be skipped: %s", self.path, error)


@dataclass
class MeshState:
    """The mesh's time and rounds, as the agent last reported them. The device's wall clock is never read."""

    mesh_id: str = ""
    device_name: str = ""
    offset_s: float = 0.0
    used_round: float = math.inf
    """No binding round up to this one is delivered. A previous run may have delivered any that the agent knew."""
    checkpoint: Checkpoint = field(default_factory=Checkpoint)
    inherited_checkpoint: Checkpoint = field(default_factory=Checkpoint)
    """The previous run's statement, which this run may have replaced under a wrong time."""
    was_catching_up: bool = False
    """Whether the agent was catching up at the latest call of `read_status`."""
    bound_cycle: int | None = None
    """The latest cycle whose wait has seen a binding answer. A partial one, such as `infeasible`, is no outage either."""

    def read_status(self, agent: nexmoor.Agent) -> nexmoor.Status:
        # Reading the boot clock first keeps a delayed reply from making the time too early.
        boot_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        status = agent.get_status()
        self.device_name, self.offset_s = str(status.device), status.mesh_time_unix_s - boot_s
        # An agent that has caught up knows every round that it has offered, in this boot or an earlier one.
        # Its round falls only if the device has been installed in a new mesh.
        if status.catch_up_round is not None:
            if self.was_catching_up and self.used_round == math.inf:
                # That round has reached the agent after this run's start.
                self.used_round = status.catch_up_round - 1
            self.used_round = min(self.used_round, status.round)
        self.was_catching_up = status.catch_up_round is None
        return status

    def claim_round(self, agent: nexmoor.Agent, answer: nexmoor.Answer) -> bool:
        """Marks the binding round of `answer` as used, and returns whether this run may deliver it."""
        status, checkpoints = self.read_status(agent), (self.checkpoint, self.inherited_checkpoint)
        is_undelivered = answer.round > self.used_round or any(
            checkpoint.permits_round(answer, status) for checkpoint in checkpoints
        )
        self.used_round = max(self.used_round, answer.round)
        # The ledger bills no round that a device has missed, and has fetched after a restart of its agent.
        is_before_boot = answer.round < (status.catch_up_round or 0)
        return is_undelivered and not (is_before_boot and status.device in answer.absent)

    def get_time_s(self) -> float:
        """Returns the mesh's Unix time. It keeps running while the agent is down, or this process is paused."""
        return self.offset_s + time.clock_gettime(time.CLOCK_BOOTTIME)


def submit_reading(agent: nexmoor.Agent, device: Device) -> bool:
    """Returns whether the sensor works. If not, it withdraws the previous reading, which would still count."""
    try:
        # The scheduled round counts a stored input too, so no acknowledgment is needed.
        agent.submit_input({"moisture": device.read_moisture(), **DEMAND_SETTINGS}, timeout_s=0)
    except nexmoor.NoReplyError as error:
        # An agent with a slow disk still offers the binding round, which counts this reading or the previous one.
        logger.warning("the reading may not be stored: %s", error)
    except (nexmoor.RefusedError, OSError, ValueError) as error:
        if isinstance(error, nexmoor.RefusedError) and error.status != INVALID_INPUT_STATUS:
            # The previous reading still counts, so the binding round may allocate water.
            logger.warning("the reading was not confirmed: %s", error)
            return True
        logger.warning("no valid reading: %s", error)
        with contextlib.suppress(nexmoor.RefusedError, nexmoor.NoReplyError):
            agent.delete_input(timeout_s=0)
        return False
    return True


def request_allocation(
    agent: nexmoor.Agent,
    device: Device | None,
    schedule: nexmoor.Schedule,
    cycle: int,
    mesh: MeshState | None = None,
    margin_s: float = 0.0,
) -> float | None:
    """Returns the volume to deliver in `cycle`, or None if its binding round did not reach this controller.

    It waits until `margin_s` before the cycle's end, and uses no round that `mesh` marks as used.
    Without a `device`, it submits no reading.
    """
    mesh = mesh or MeshState(used_round=0)
    try:
        mesh.read_status(agent)
        if device and not submit_reading(agent, device):
            return 0.0
        # The wait also ends if the mesh's time steps back into an earlier cycle.
        start_s = schedule.get_cycle_start(cycle) - MAX_TIME_JITTER_S
        end_s = schedule.get_cycle_start(cycle + 1) - margin_s
        is_waiting = True
        while is_waiting:
            # The last request follows the end of the wait, which a pause may have skipped.
            is_waiting = start_s <= (now_s := mesh.get_time_s()) < end_s
            timeout_s = min(end_s - now_s, schedule.period_s / 4, RETRY_INTERVAL_S) if is_waiting else 0.0
            try:
                answer = agent.wait_for_binding_answer("allocation", timeout_s=timeout_s, min_cycle=cycle)
            except nexmoor.WaitTimeoutError as error:
                if error.answer.binding_cycle == cycle:
                    mesh.bound_cycle = cycle
                mesh.read_status(agent)
            else:
                mesh.bound_cycle = cycle
                # A later cycle's allocation is delivered in that cycle.
                if answer.binding_cycle != cycle or not mesh.claim_round(agent, answer):
                    return 0.0
                return answer.get_settled_scalar()
        logger.warning("no binding allocation: %s", agent.get_answer("allocation").explanation)
    except nexmoor.NexmoorError as error:
        logger.warning("the agent failed: %s", error)
        return None
    return 0.0 if mesh.bound_cycle == cycle else None


def wait_for_schedule(
    agent: nexmoor.Agent, mesh: MeshState, device: Device, outage: OutageSchedule, state: OutageState
) -> nexmoor.Schedule:
    """Returns the agent's schedule. Until then, it delivers outage water once in each period of `state`."""
    due_s = time.clock_gettime(time.CLOCK_BOOTTIME) + max(outage.after_s, state.period_s)
    while True:
        try:
            mesh.read_status(agent)
            mesh.mesh_id = agent.get_mesh_id()
            return agent.get_schedule()
        except nexmoor.NexmoorError as error:
            logger.warning("no schedule: %s", error)
        if outage.volume_m3 > 0 and time.clock_gettime(time.CLOCK_BOOTTIME) >= due_s:
            state.record_delivery()
            if state.may_have_delivered:
                device.deliver_water(outage.volume_m3)
            due_s = time.clock_gettime(time.CLOCK_BOOTTIME) + state.period_s
        time.sleep(RECONNECT_INTERVAL_S)


def wait_for_cycle(
    agent: nexmoor.Agent, mesh: MeshState, schedule: nexmoor.Schedule, previous_cycle: int | None
) -> tuple[nexmoor.Schedule, int]:
    """Returns the schedule, which a fleet change may extend, and the cycle, once that is not `previous_cycle`."""
    while True:
        with contextlib.suppress(nexmoor.NexmoorError):
            schedule = agent.get_schedule()
            mesh.read_status(agent)
        now_s = mesh.get_time_s()
        if (cycle := schedule.get_cycle(now_s)) != previous_cycle:
            return schedule, cycle
        time.sleep(min(max(schedule.get_cycle_end(now_s) - now_s, 0.0), RETRY_INTERVAL_S))


def compute_max_period_s(schedule: nexmoor.Schedule, cycle: int) -> float:
    """Returns the length of the longest cycle from `cycle` on, including a planned change of the period."""
    boundaries = [segment.first_cycle for segment in schedule.segments if segment.first_cycle > cycle]
    cycles = [cycle, *boundaries, *(boundary - 1 for boundary in boundaries)]
    return round(
        max(schedule.get_cycle_start(other + 1) - schedule.get_cycle_start(other) for other in cycles), 3
    )


def run_controller(
    agent: nexmoor.Agent,
    device: Device,
    outage: OutageSchedule,
    checkpoint_path: Path | None = None,
    outage_path: Path | None = None,
) -> None:
    """Runs until an exception. The mesh's id and the device's name replace `DEVICE_PLACEHOLDER` in `checkpoint_path`."""
    try:
        device.close_valve()
        outage_state, outage_s = OutageState(outage_path), 0.0
        mesh, delivered_cycles = MeshState(), deque[int](maxlen=MAX_CYCLE_COUNT)
        schedule = wait_for_schedule(agent, mesh, device, outage, outage_state)
        marker_path = ""
        if checkpoint_path:
            device_id = quote(f"{mesh.mesh_id[:16]}.{mesh.device_name}", safe="")
            checkpoint_path = checkpoint_path.with_name(
                checkpoint_path.name.replace(DEVICE_PLACEHOLDER, device_id)
            )
            marker_path = f"{checkpoint_path}.outage"
        mesh.checkpoint = checkpoint = Checkpoint(checkpoint_path, schedule.get_cycle(mesh.get_time_s()))
        mesh.inherited_checkpoint = copy.copy(checkpoint)
        # The mesh time may be wrong during an outage, so the latest outage delivery is dated by the boot clock.
        may_have_delivered = outage_state.may_have_delivered or os.path.exists(marker_path)
        outage_boot_s = time.clock_gettime(time.CLOCK_BOOTTIME) if may_have_delivered else None

        def has_delivery(cycle: int) -> bool:
            return cycle in delivered_cycles or (
                outage_boot_s is not None and schedule.get_cycle(mesh.offset_s + outage_boot_s) == cycle
            )

        # Shortly before a cycle's end, a previous run may have delivered its outage water, so that cycle is skipped.
        now_s = mesh.get_time_s()
        cycle: int | None = schedule.get_cycle(now_s)
        if outage.volume_m3 == 0 or schedule.get_cycle_end(now_s) - now_s > OUTAGE_MARGIN_S:
            cycle = None
        while True:
            previous_cycle, (schedule, cycle) = cycle, wait_for_cycle(agent, mesh, schedule, cycle)
            start_s, end_s = schedule.get_cycle_start(cycle), schedule.get_cycle_start(cycle + 1)
            if outage.volume_m3 > 0:
                # The timeout stays below `margin_s`, so that the last request ends within a short cycle too.
                agent.timeout_s = min((end_s - start_s) / 5, REQUEST_TIMEOUT_S)
            if outage.volume_m3 > 0 or outage_state.period_s < math.inf:
                is_delivered = outage_state.may_have_delivered and has_delivery(cycle)
                outage_state.write_state(compute_max_period_s(schedule, cycle), is_delivered, marker_path)
            if not has_delivery(cycle):
                with contextlib.suppress(OSError):
                    os.remove(marker_path)
            cycles = [other for other in (cycle, cycle + 1) if not has_delivery(other)]
            # A previous run's statement on this cycle has an earlier round, so it stays until the wait has ended.
            is_inherited = previous_cycle is None and cycle in checkpoint.cycles
            if not is_inherited:
                checkpoint.write_statement(cycles, mesh.used_round)
            # After its start, a pause or a step of the time, this controller has not watched the whole cycle.
            is_watched = previous_cycle == cycle - 1
            outage_s += (end_s - start_s) * is_watched
            is_outage_due = outage.volume_m3 > 0 and is_watched and outage_s >= outage.after_s
            # Outage water is delivered shortly before the cycle's end, since the binding round may come until then.
            margin_s = min((end_s - start_s) / 4, OUTAGE_MARGIN_S) * is_outage_due
            volume_m3 = request_allocation(agent, device, schedule, cycle, mesh, margin_s)
            is_closed = volume_m3 is None and not is_outage_due
            if is_closed:
                device.close_valve()
            # An agent that restarts within the cycle still offers its round, and the ledger bills that water.
            while volume_m3 is None and start_s <= (now_s := mesh.get_time_s()) < end_s - margin_s:
                time.sleep(min(RECONNECT_INTERVAL_S, end_s - margin_s - now_s))
                volume_m3 = request_allocation(agent, device, schedule, cycle, mesh, margin_s)
            if volume_m3 is None and mesh.bound_cycle != cycle and is_outage_due:
                volume_m3 = outage.volume_m3
            if cycle in checkpoint.cycles and (volume_m3 or cycle + 1 not in checkpoint.cycles):
                checkpoint.write_statement([other for other in cycles if other > cycle], mesh.used_round)
            is_blocked = has_delivery(cycle) or cycle in checkpoint.cycles
            if volume_m3 and not is_blocked and schedule.get_cycle(mesh.get_time_s()) == cycle:
                device.deliver_water(volume_m3)
                if mesh.bound_cycle == cycle:
                    delivered_cycles.append(cycle)
                else:
                    outage_boot_s = time.clock_gettime(time.CLOCK_BOOTTIME)
            elif not is_closed:
                device.close_valve()
            # After a failure of the sensor, the binding round still decides whether this cycle is an outage.
            if outage.volume_m3 > 0 and volume_m3 == 0 and mesh.bound_cycle != cycle:
                request_allocation(agent, None, schedule, cycle, mesh)
            if mesh.bound_cycle == cycle:
                outage_s = 0.0
    finally:
        device.close_valve()


def main() -> None:
    parser = argparse.ArgumentParser(description="Opens a valve by the mesh's binding allocation.")
    parser.add_argument("moisture_file", type=Path, help="a text file that holds the moisture, from 0 to 1")
    parser.add_argument("--agent", default="127.0.0.1:7411", help="the agent's HOST:PORT")
    parser.add_argument(
        "--outage-m3",
        type=float,
        default=OutageSchedule.volume_m3,
        help="the volume of each cycle in a long outage, outside the quota",
    )
    parser.add_argument(
        "--outage-after-s",
        type=float,
        default=OutageSchedule.after_s,
        help="the time without a binding round until --outage-m3 applies",
    )
    arguments = parser.parse_args()
    outage = OutageSchedule(arguments.outage_m3, arguments.outage_after_s)
    if not (0 <= outage.volume_m3 <= DEMAND_SETTINGS["max_m3"] and 0 <= outage.after_s < math.inf):
        parser.error(
            f"--outage-m3 must be from 0 to {DEMAND_SETTINGS['max_m3']}, and --outage-after-s at least 0"
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    agent = nexmoor.Agent(arguments.agent, timeout_s=REQUEST_TIMEOUT_S)
    device = FileDevice(arguments.moisture_file)
    checkpoint_path = STATE_DIRECTORY / f"valve.{DEVICE_PLACEHOLDER}.checkpoint"
    outage_path = Path(f"{arguments.moisture_file}.{agent.address}.outage")
    run_controller(agent, device, outage, checkpoint_path, outage_path)


if __name__ == "__main__":
    main()
