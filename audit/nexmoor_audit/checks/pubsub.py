"""Promise 2, and the recovery of subscriptions."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from ..analysis import Analysis
from ..record import Exchange


def check_subscriptions(analysis: Analysis) -> Iterator[str]:
    """Loss is repaired, and subscriptions outlast a restart of the publisher and a fleet change."""
    for episode in analysis.record.episodes:
        if pairs := analysis.list_stale_subscriptions(episode):
            yield f"{episode.kind} {episode.detail} until {episode.end_s:.2f} s: {pairs} got no new value in time"


def get_version(reply: dict[str, Any]) -> tuple[int, int]:
    return reply["version"]["incarnation"], reply["version"]["sequence"]


def is_republished(analysis: Analysis, source: Exchange, read: Exchange) -> bool:
    """Returns whether `read` has the first version of a later incarnation, after a switch of the publisher."""
    polls = [
        poll
        for poll in analysis.record.list_exchanges("status")
        if poll.device == source.device and poll.status == 200
    ]
    before = [poll.reply["manifest_version"] for poll in polls if poll.end_s < source.start_s]
    after = [poll.reply["manifest_version"] for poll in polls if poll.start_s > read.end_s]
    incarnation, sequence = get_version(read.reply)
    return before[-1:] < after[:1] and sequence == 1 and incarnation > get_version(source.reply)[0]


def check_versions(analysis: Analysis) -> Iterator[str]:
    """Promise 2: versions increase at the publisher, and a subscriber gets published values and never goes back."""
    publications = {
        exchange.request["body"]: exchange for exchange in analysis.record.list_exchanges("publish")
    }
    latest: dict[tuple[str, int, int], tuple[int, int]] = defaultdict(lambda: (-1, -1))
    for exchange in analysis.record.list_exchanges("publish", "subscribe"):
        if exchange.status != 200 or analysis.was_corrupt(exchange.device, exchange.end_s):
            continue
        reply, context = (
            exchange.reply,
            f"{exchange.kind} at device {exchange.device}, {exchange.end_s:.2f} s",
        )
        key, version = (exchange.kind, exchange.device, reply["publisher"]), get_version(reply)
        if version < latest[key] or (version == latest[key] and exchange.kind == "publish"):
            yield f"{context}: version {version} follows {latest[key]}"
        latest[key] = version
        if exchange.kind == "subscribe" and not analysis.was_ever_corrupt(reply["publisher"]):
            source = publications.get(reply["value"])
            if not source or (
                source.status == 200
                and get_version(source.reply) != version
                and not is_republished(analysis, source, exchange)
            ):
                yield f"{context}: value {reply['value']} was not published under version {version}"
            elif source.end_s < math.inf and reply["age_s"] < exchange.start_s - source.end_s - 0.01:
                yield f"{context}: age_s is {reply['age_s']}, below {exchange.start_s - source.end_s:.3f}"
