"""Derives from a record which inputs each answer used, when each round began, and which writes it must hold."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from .deployment import ROUNDS_PER_VERSION, STAGES, Deployment
from .record import Episode, Exchange, Record

RECOVERY_TIMEOUT_S = 30.0
#: A disk that is lost this soon after an acknowledgment may hold the only copy.
COPY_TIME_S = 2.0


@dataclass
class Observation:
    """One answer in a reply. `is_current` is false for `last_settled`."""

    exchange: Exchange
    answer: dict[str, Any]
    is_current: bool

    @property
    def answer_id(self) -> tuple[int, str]:
        return self.answer["round"], self.answer["records_digest"]

    def format_context(self) -> str:
        exchange, answer = self.exchange, self.answer
        return f"{answer['stage']} of round {answer['round']} at device {exchange.device}, {exchange.end_s:.2f} s"


def list_observations(exchange: Exchange) -> Iterator[Observation]:
    if exchange.status == 200:
        for answer in [exchange.reply] if exchange.kind in ("wait", "stream") else exchange.reply["answers"]:
            yield Observation(exchange, answer, is_current=True)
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
            for exchange in record.list_exchanges("status", "answers", "wait", "stream")
            if exchange.start_s >= start_s and not self.was_corrupt(exchange.device, exchange.end_s)
            for observation in list_observations(exchange)
        ]
        self.settled = [item for item in self.observations if item.answer["label"] == "settled"]
        sums = {
            item.answer_id: item.answer["value"] for item in self.settled if item.answer["stage"] == "serials"
        }
        self.serials = {answer_id: deployment.decode_serials(value) for answer_id, value in sums.items()}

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

    def compute_round_starts(self) -> dict[int, float]:
        """Returns, for each settled round, a time at which it had provably not begun."""
        polls: dict[int, list[Exchange]] = defaultdict(list)
        for exchange in self.record.list_exchanges("status"):
            if exchange.status == 200 or exchange.reply.get("is_refused"):
                polls[exchange.device].append(exchange)
        starts = {}
        for round_number in {item.answer["round"] for item in self.settled}:
            bounds = [
                next(
                    (
                        exchanges[index - 1].start_s if index else 0
                        for index, exchange in enumerate(exchanges)
                        if exchange.reply.get("round", 0) >= round_number
                    ),
                    math.inf,
                )
                for device, exchanges in polls.items()
                if device in self.deployment.get_plan(round_number).members
            ]
            starts[round_number] = min((bound for bound in bounds if bound < math.inf), default=0)
        return starts

    def is_durable(self, write: Exchange) -> bool:
        return not any(
            write.device in episode.wiped_devices
            for episode in self.record.episodes
            if episode.start_s - COPY_TIME_S < write.end_s and write.start_s < episode.start_s + 0.5
        )

    def find_lost_input(self, device: int, serial: int, time_s: float, statuses: set[int]) -> Exchange | None:
        """Returns an input with a reply in `statuses` before `time_s` that began after input `serial` ended."""
        used = self.inputs[device].get(serial)
        for write in reversed(self.inputs[device].values()):
            if used and write.start_s <= used.end_s:
                # Concurrent clients append out of order only by the duration of one request.
                if write.start_s < used.start_s - 1:
                    break
            elif write.status in statuses and write.end_s < time_s and self.is_durable(write):
                return write
        return None

    def find_lost_quota(self, answer: dict[str, Any], time_s: float) -> Exchange | None:
        used = self.quotas.get(answer["parameters"]["quota_m3"])
        version = used.request["body"]["version"] if used else 0
        for write in self.quotas.values():
            is_required = write.status == 200 and write.end_s < time_s
            # Only without an absence_timeout does a 200 precede the copies at other devices.
            if (
                is_required
                and write.request["body"]["version"] > version
                and not self.was_corrupt(write.device, write.end_s)
                and (not self.deployment.waits_indefinitely or self.is_durable(write))
            ):
                return write
        return None

    def list_stale_subscriptions(self, episode: Episode) -> list[tuple[int, int]]:
        """Returns each (subscriber, publisher) that got no value published after `episode` in time."""
        members = set(self.deployment.plans[episode.manifest_version - 1].members)
        members -= set(episode.devices if episode.kind == "corrupt" else ())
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

    def list_unrecovered(self, episode: Episode) -> list[int]:
        """Returns the devices that did not settle every stage on all stored writes in time after `episode`."""
        corrupt = set(episode.devices if episode.kind == "corrupt" else ())
        exposed = {neighbor for device in corrupt for neighbor in self.deployment.neighbors[device]}
        members = self.deployment.plans[episode.manifest_version - 1].members
        is_complete: dict[tuple[int, str], bool] = {}
        stages: dict[int, set[str]] = defaultdict(set)
        for item in self.settled:
            is_in_time = episode.end_s <= item.exchange.start_s <= episode.end_s + RECOVERY_TIMEOUT_S
            is_in_time &= item.answer["round"] // ROUNDS_PER_VERSION + 1 == episode.manifest_version
            if not (is_in_time and item.is_current and item.answer_id in self.serials):
                continue
            if item.answer_id not in is_complete:
                is_complete[item.answer_id] = not self.find_lost_quota(item.answer, episode.end_s) and all(
                    serial and not self.find_lost_input(device, serial, episode.end_s, {200, 202})
                    for device, serial in enumerate(self.serials[item.answer_id])
                    if device in members and device not in corrupt
                )
            if is_complete[item.answer_id]:
                stages[item.exchange.device].add(item.answer["stage"])
        required = set(members) - corrupt - exposed
        return sorted(device for device in required if len(stages[device]) < len(STAGES))
