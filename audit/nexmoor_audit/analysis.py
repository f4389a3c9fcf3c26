"""Derives from a record which inputs each answer used, when each round began, and which writes it must hold."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from .deployment import ROUNDS_PER_VERSION, STAGES, Deployment
from .record import Episode, Exchange, Record

RECOVERY_TIMEOUT_S = 30.0


@dataclass
class Observation:
    """One answer in a reply. `is_current` is false for `last_settled` and for the routes of the binding round."""

    exchange: Exchange
    answer: dict[str, Any]
    is_current: bool

    @property
    def round_number(self) -> int:
        return int(self.answer["round"])

    def format_context(self) -> str:
        exchange, answer = self.exchange, self.answer
        return f"{answer['stage']} of round {answer['round']} at device {exchange.device}, {exchange.end_s:.2f} s"


def list_observations(exchange: Exchange) -> Iterator[Observation]:
    if exchange.status == 200:
        for answer in [exchange.reply] if exchange.kind in ("wait", "stream") else exchange.reply["answers"]:
            yield Observation(exchange, answer, is_current=exchange.kind != "binding")
            if answer["last_settled"]:
                yield Observation(exchange, answer["last_settled"], is_current=False)


class Analysis:
    def __init__(self, deployment: Deployment, record: Record, start_s: float = 0) -> None:
        """Indexes all writes, and the answers that were requested after `start_s`."""
        self.deployment, self.record = deployment, record
        self.inputs: dict[int, dict[int, Exchange]] = defaultdict(dict)
        for exchange in record.list_exchanges("input"):
            self.inputs[exchange.device][exchange.request["serial"]] = exchange
        self.quotas = {quota.request["body"]["value"]: quota for quota in record.list_exchanges("quota")}
        self.observations = [
            observation
            for exchange in record.list_exchanges("status", "answers", "binding", "wait", "stream")
            if exchange.start_s >= start_s and not self.was_corrupt(exchange.device, exchange.end_s)
            for observation in list_observations(exchange)
        ]
        self.settled = [item for item in self.observations if item.answer["label"] == "settled"]
        sums = [item for item in self.settled if item.answer["stage"] == "serials"]
        sums.sort(key=lambda item: (item.round_number, -item.exchange.end_s))
        #: The first settled answer of the stage `serials` in each round, ascending.
        self.rounds = {item.round_number: item for item in sums}
        self.serials = {number: self.decode_serials(item) for number, item in self.rounds.items()}

    def decode_serials(self, item: Observation) -> list[int]:
        """Returns each device's latest serial with the code in `item`: 0 for no code, and -1 for an unknown one.

        A round that used an older input with the same code fails the check of its values.
        """

        def find_serial(device: int, code: int) -> int:
            for serial, write in reversed(self.inputs[device].items()):
                if (
                    write.start_s < item.exchange.end_s
                    and self.deployment.compute_code(device, serial) == code
                ):
                    return serial
            return -1

        codes = self.deployment.decode_codes(item.answer["value"])
        return [code and find_serial(device, code) for device, code in enumerate(codes)]

    @cached_property
    def balances(self) -> dict[int, dict[str, float]]:
        """Each farm's settled balance, by round."""
        return {
            item.round_number: item.answer["groups"]
            for item in self.settled
            if item.answer["stage"] == "balance"
        }

    def list_grants(self) -> list[Exchange]:
        return [claim for claim in self.record.list_exchanges("claim") if claim.status == 200]

    def list_binding_shares(self) -> dict[tuple[int, int], tuple[int, float]]:
        """Returns the round and the value of each settled binding allocation, by cycle and device."""
        return {
            (item.answer["binding_cycle"], item.exchange.device): (item.round_number, item.answer["value"])
            for item in self.settled
            if item.answer["stage"] == "allocation" and item.answer["binding_cycle"] is not None
        }

    def get_cycle(self, time_s: float) -> int:
        return int((time_s + self.record.unix_offset_s) // self.deployment.schedule_s[0])

    def get_cycle_start_s(self, cycle: int) -> float:
        return cycle * self.deployment.schedule_s[0] - self.record.unix_offset_s

    def get_window_end_s(self, cycle: int) -> float:
        return self.get_cycle_start_s(cycle) + self.deployment.schedule_s[1]

    def list_dropped_devices(self, answer: dict[str, Any]) -> set[int]:
        """Returns the devices whose inputs `answer` may omit. Absent ones are not among them."""
        nonmembers = self.deployment.list_nonmembers(self.deployment.get_plan(answer["round"]))
        return {*answer["excluded"], *answer["suspended"], *nonmembers}

    def was_corrupt(self, device: int, time_s: float) -> bool:
        return any(
            episode.kind == "corrupt" and device in episode.devices
            for episode in self.record.episodes
            if episode.start_s <= time_s <= episode.recovery_end_s
        )

    def was_ever_corrupt(self, device: int) -> bool:
        return any(
            episode.kind == "corrupt" and device in episode.devices for episode in self.record.episodes
        )

    @cached_property
    def undecided_times(self) -> dict[int, float]:
        """For each settled round, a time at which no agent knew the decision of the round before it."""
        times = dict.fromkeys(self.rounds, math.inf)
        previous: dict[int, tuple[float, int]] = defaultdict(lambda: (0, -1))
        for poll in self.record.list_exchanges("status"):
            time_s, known_round = previous[poll.device]
            if known_round < 0 and poll.reply.get("is_refused"):
                previous[poll.device] = (poll.start_s, known_round)
            if poll.status != 200:
                continue
            for number in times if poll.reply["round"] > known_round else ():
                if known_round < number - 1 <= poll.reply["round"]:
                    times[number] = min(times[number], time_s)
            previous[poll.device] = (poll.start_s, max(known_round, poll.reply["round"]))
        return {number: time_s if time_s < math.inf else 0 for number, time_s in times.items()}

    def get_round_start_s(self, number: int) -> float:
        """Returns the latest time at which the round had not begun, by the polls, its answer or the schedule."""
        answer = self.rounds[number].answer
        window_end_s = (
            0 if answer["binding_cycle"] is None else self.get_window_end_s(answer["binding_cycle"])
        )
        stated_s: float = answer["inputs_fixed_unix_s"] - self.record.unix_offset_s
        return max(self.undecided_times[number], stated_s, window_end_s)

    def is_durable(self, write: Exchange, time_s: float) -> bool:
        """A 200 survives everything, and a 202 everything but a loss of its disk before `time_s`."""
        return write.status == 200 or not self.record.has_lost_disk(write.device, write.start_s, time_s)

    def find_lost_input(self, device: int, serial: int, time_s: float, statuses: set[int]) -> Exchange | None:
        """Returns an input with a reply in `statuses` before `time_s` that began after input `serial` ended."""
        used = self.inputs[device].get(serial)
        for write in reversed(self.inputs[device].values()):
            if used and write.start_s <= used.end_s:
                # Concurrent clients append out of order only by the duration of one request.
                if write.start_s < used.start_s - 1:
                    break
            elif write.status in statuses and write.end_s < time_s and self.is_durable(write, time_s):
                return write
        return None

    def find_lost_quota(self, answer: dict[str, Any], time_s: float) -> Exchange | None:
        """Returns an acknowledged quota that replaces the same version as the one in `answer`, or a later one."""
        used = self.quotas.get(answer["parameters"]["quota_m3"])
        version = used.request["body"]["after_version"] if used else 0
        for write in self.quotas.values():
            is_required = write.status == 200 and write.end_s < time_s
            if (
                is_required
                and write is not used
                and write.request["body"]["after_version"] >= version
                and not self.was_corrupt(write.device, write.end_s)
            ):
                return write
        return None

    def list_stale_subscriptions(self, episode: Episode) -> list[tuple[int, int]]:
        """Returns each (subscriber, publisher) that got no value published after `episode` in time."""
        members = set(self.deployment.plans[episode.manifest_version - 1].members)
        members -= set(episode.failed_devices)
        publications = self.record.list_exchanges("publish")
        values = {item.request["body"] for item in publications if item.start_s > episode.end_s}
        stale, current = set(), set()
        for read in self.record.list_exchanges("subscribe"):
            pair = (read.device, read.request["publisher"])
            if members.issuperset(pair):
                stale.add(pair)
                if read.reply.get("value") in values and read.end_s <= episode.end_s + RECOVERY_TIMEOUT_S:
                    current.add(pair)
        return sorted(stale - current)

    def has_all_writes(self, number: int, episode: Episode) -> bool:
        """Returns whether the round counts every write that was stored or acknowledged during `episode`."""
        answer, failed = self.rounds[number].answer, set(episode.failed_devices)
        required = set(self.deployment.get_plan(number).members) - (
            set() if episode.kind == "outage" else failed
        )
        return (
            number // ROUNDS_PER_VERSION + 1 == episode.manifest_version
            and set(answer["suspended"]) == (failed if episode.kind == "suspension" else set())
            and not self.find_lost_quota(answer, episode.end_s)
            and not any(
                self.find_lost_input(device, serial, episode.end_s, {200} if device in failed else {200, 202})
                for device, serial in enumerate(self.serials[number])
                if device in required
            )
        )

    def list_unrecovered(self, episode: Episode) -> list[int]:
        """Returns the devices that did not acknowledge their input and settle on all writes in time after `episode`."""

        def is_in_time(exchange: Exchange) -> bool:
            return episode.end_s <= exchange.start_s <= episode.end_s + RECOVERY_TIMEOUT_S

        complete_rounds = {number for number in self.rounds if self.has_all_writes(number, episode)}
        stages: dict[int, set[str]] = defaultdict(set)
        for item in self.settled:
            if item.is_current and item.round_number in complete_rounds and is_in_time(item.exchange):
                stages[item.exchange.device].add(item.answer["stage"])
        recovered = {
            poll.device
            for poll in self.record.list_exchanges("status")
            if poll.status == 200 and is_in_time(poll) and stages[poll.device].issuperset(STAGES)
            if poll.reply["stored_version"] == poll.reply["acknowledged_version"]
        }
        required = set(self.deployment.plans[episode.manifest_version - 1].members) - set(
            episode.failed_devices
        )
        for device in episode.devices if episode.kind == "corrupt" else ():
            required -= set(self.deployment.neighbors[device])
        return sorted(required - recovered)

    def list_devices_without_binding(self, cycle: int) -> list[int]:
        """Returns the devices that did not offer the last stage of the binding round of `cycle` in time."""
        offering = {
            item.exchange.device
            for item in self.settled
            if (item.exchange.kind, item.answer["stage"], item.answer["binding_cycle"])
            == ("binding", STAGES[-1], cycle)
            if item.exchange.start_s <= self.get_window_end_s(cycle) + RECOVERY_TIMEOUT_S
        }
        return sorted(set(self.deployment.members) - offering)
