"""A valve controller beside one agent. It acts only on each cycle's binding round, and fails closed.

Each cycle it submits a reading and waits. The valve closes if no binding allocation settles by the end of the
cycle, or as soon as the sensor or the agent fails. Replace FileDevice with your hardware's driver.

Usage: python valve_controller.py MOISTURE_FILE [--agent HOST:PORT] [--outage-m3 VOLUME] [--outage-after-s SECONDS]
"""

import argparse
import contextlib
import logging
import math
import signal
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import nexmoor

DEMAND_SETTINGS = {"priority": 1.0, "min_m3": 0.0, "max_m3": 4.0}
RETRY_INTERVAL_S = 5.0
INVALID_INPUT_STATUS = 422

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
    turn it on only with a volume that the cooperative has set aside. See journal/client-contract.md.
    """

    volume_m3: float = 0.0
    after_s: float = 6 * 3600.0


def submit_reading(agent: nexmoor.Agent, device: Device) -> bool:
    """Returns whether the sensor works. If not, it withdraws the previous reading, which would still count."""
    try:
        # The scheduled round counts a stored input too, so no acknowledgment is needed.
        agent.submit_input({"moisture": device.read_moisture(), **DEMAND_SETTINGS}, timeout_s=0)
    except (nexmoor.RefusedError, OSError, ValueError) as error:
        if isinstance(error, nexmoor.RefusedError) and error.status != INVALID_INPUT_STATUS:
            raise
        logger.warning("no valid reading: %s", error)
        agent.delete_input(timeout_s=0)
        return False
    return True


def request_allocation(
    agent: nexmoor.Agent, device: Device, schedule: nexmoor.Schedule, cycle: int
) -> float | None:
    """Returns the volume to deliver in `cycle`, or None if its binding round did not reach this controller."""
    try:
        if not submit_reading(agent, device):
            return 0.0
        has_round = False
        while (remaining_s := schedule.get_cycle_start(cycle + 1) - time.time()) > 0:
            timeout_s = min(remaining_s, schedule.period_s / 4, RETRY_INTERVAL_S)
            try:
                answer = agent.wait_for_binding_answer("allocation", timeout_s=timeout_s, min_cycle=cycle)
            except nexmoor.WaitTimeoutError as error:
                # A partial binding answer, such as `infeasible`, is no outage.
                has_round |= error.answer.binding_cycle == cycle
            else:
                # A later cycle's allocation is delivered in that cycle, and not twice.
                return answer.get_settled_scalar() if answer.binding_cycle == cycle else 0.0
        logger.warning("no binding allocation: %s", agent.get_answer("allocation").explanation)
        return 0.0 if has_round else None
    except nexmoor.NexmoorError as error:
        logger.warning("the agent failed: %s", error)
        return None


def wait_for_schedule(agent: nexmoor.Agent) -> nexmoor.Schedule:
    while True:
        try:
            return agent.get_schedule()
        except nexmoor.NexmoorError as error:
            logger.warning("no schedule: %s", error)
            time.sleep(RETRY_INTERVAL_S)


def wait_for_cycle(agent: nexmoor.Agent, schedule: nexmoor.Schedule, after_s: float) -> nexmoor.Schedule:
    """Waits for a cycle that starts after `after_s`, and returns the schedule, which a fleet change may extend."""
    while True:
        with contextlib.suppress(nexmoor.NexmoorError):
            schedule = agent.get_schedule()
        now_s = time.time()
        if schedule.get_cycle(now_s) > schedule.get_cycle(after_s):
            return schedule
        time.sleep(min(max(schedule.get_cycle_end(after_s) - now_s, 0.0), RETRY_INTERVAL_S))


def run_controller(agent: nexmoor.Agent, device: Device, outage: OutageSchedule) -> None:
    try:
        device.close_valve()
        # Starting at the next cycle keeps a restarted controller from delivering twice in one.
        schedule, handled_s, outage_s = wait_for_schedule(agent), time.time(), 0.0
        while True:
            schedule = wait_for_cycle(agent, schedule, handled_s)
            handled_s = time.time()
            cycle = schedule.get_cycle(handled_s)
            start_s, end_s = schedule.get_cycle_start(cycle), schedule.get_cycle_start(cycle + 1)
            volume_m3 = request_allocation(agent, device, schedule, cycle)
            outage_s = outage_s + end_s - start_s if volume_m3 is None else 0.0
            if volume_m3 is None and outage_s >= outage.after_s:
                volume_m3 = outage.volume_m3
            if volume_m3:
                device.deliver_water(volume_m3)
            else:
                device.close_valve()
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
    run_controller(nexmoor.Agent(arguments.agent, timeout_s=5.0), FileDevice(arguments.moisture_file), outage)


if __name__ == "__main__":
    main()
