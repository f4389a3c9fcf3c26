"""What the clients sent and got back, and which faults were injected. Times are monotonic seconds."""

import json
import math
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


@dataclass
class Exchange:
    """One HTTP request. `end_s` is infinite while the agent may still process it."""

    kind: str
    device: int
    request: dict[str, Any]
    start_s: float
    end_s: float = math.inf
    status: int | None = None
    reply: dict[str, Any] = field(default_factory=dict)


@dataclass
class Episode:
    """One fault on `devices`, from `start_s` to `end_s`, and the wait for recovery until `recovery_end_s`."""

    kind: str
    devices: list[int]
    start_s: float
    end_s: float = math.inf
    recovery_end_s: float = math.inf
    detail: str = ""
    #: The version of the manifest that the devices must run to count as recovered.
    manifest_version: int = 1
    #: For a two-way partition, when the links came back. The load goes on until `end_s`.
    disconnection_end_s: float = 0.0
    #: The devices that stay dead, corrupt or suspended during the wait for recovery.
    failed_devices: list[int] = field(default_factory=list)


@dataclass
class Outage:
    """A time in which the agent of `device` was `stopped`, `paused` or had a `full_disk`, or the time of a `lost_disk`."""

    kind: str
    device: int
    start_s: float
    end_s: float = math.inf


@dataclass
class Ledger:
    """What the recorder's file, `nexmoor export` and `nexmoor verify` show at the end of a run."""

    #: The binding round of each cycle.
    rounds: dict[int, int]
    #: The exported volumes by cycle and device.
    volumes: dict[tuple[int, int], dict[str, float]] = field(default_factory=dict)
    failures: dict[str, Any] = field(default_factory=dict)

    def get_volume(self, cycle: int, device: int, column: str) -> float:
        return self.volumes.get((cycle, device), {}).get(column, 0)


@dataclass
class Record:
    exchanges: list[Exchange] = field(default_factory=list)
    episodes: list[Episode] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    #: A message for each process that ended otherwise than documented.
    process_errors: list[str] = field(default_factory=list)
    #: The cycles that began after the last fault, and so must have a binding round.
    fault_free_cycles: list[int] = field(default_factory=list)
    #: When the images for `old_disk` were taken.
    snapshot_s: float = 0
    #: None in a phase without valves.
    ledger: Ledger | None = None
    #: The Unix time at monotonic time 0.
    unix_offset_s: float = field(default_factory=lambda: time.time() - time.monotonic())

    def begin_outage(self, kind: str, device: int) -> None:
        self.outages.append(Outage(kind, device, time.monotonic()))

    def end_outage(self, kind: str, device: int) -> None:
        for outage in self.outages:
            if (outage.kind, outage.device) == (kind, device):
                outage.end_s = min(outage.end_s, time.monotonic())

    def overlaps_outage(self, exchange: Exchange, *kinds: str) -> bool:
        return any(
            outage.start_s <= exchange.end_s and exchange.start_s <= outage.end_s
            for outage in self.outages
            if outage.device == exchange.device and outage.kind in kinds
        )

    def has_lost_disk(self, device: int, start_s: float, end_s: float = math.inf) -> bool:
        return any(
            (outage.kind, outage.device) == ("lost_disk", device) and start_s < outage.start_s < end_s
            for outage in self.outages
        )

    def is_unconfirmed_input(self, exchange: Exchange) -> bool:
        """Returns whether an input got `disk_unconfirmed` after a disk loss, and before any status had caught up.

        Until a neighbor tells it otherwise, an agent on an empty disk takes its mesh for `not_started`.
        """
        if exchange.kind != "input" or exchange.reply.get("code") not in ("disk_unconfirmed", "not_started"):
            return False
        loss_times_s = [
            outage.start_s
            for outage in self.outages
            if (outage.kind, outage.device) == ("lost_disk", exchange.device)
            and outage.start_s < exchange.end_s
        ]
        return bool(loss_times_s) and not any(
            max(loss_times_s) < poll.start_s
            and poll.end_s < exchange.start_s
            and not poll.reply["is_catching_up"]
            for poll in self.list_exchanges("status")
            if (poll.device, poll.status) == (exchange.device, 200)
        )

    def list_exchanges(self, *kinds: str) -> list[Exchange]:
        return [exchange for exchange in self.exchanges if exchange.kind in kinds]

    def write_lines(self, path: Path) -> None:
        events: list[Episode | Outage | Exchange] = [*self.episodes, *self.outages, *self.exchanges]
        with path.open("w") as file:
            for event in sorted(events, key=lambda event: event.start_s):
                print(json.dumps(vars(event)), file=file)
