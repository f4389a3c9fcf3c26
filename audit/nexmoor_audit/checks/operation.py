"""The mesh recovers in time, agents answer, memory is bounded, and manifests follow each other."""

from collections.abc import Iterator

from ..analysis import Analysis
from ..deployment import ROUNDS_PER_VERSION

MAX_PENDING_BYTES = 1 << 20


def check_recovery(analysis: Analysis) -> Iterator[str]:
    """Promises 4 and 5: within 30 s of a fault, every required device settles on all stored writes."""
    for episode in analysis.record.episodes:
        if devices := analysis.list_unrecovered(episode):
            yield f"{episode.kind} {episode.detail} until {episode.end_s:.2f} s: {devices} did not settle in time"
    yield from analysis.record.process_errors


def check_availability(analysis: Analysis) -> Iterator[str]:
    """A running agent answers every request and keeps every stream open, even across a fleet change."""
    for exchange in analysis.record.exchanges:
        is_failed = exchange.status in (None, 500, 503) and not analysis.record.is_unconfirmed_input(exchange)
        if is_failed and not analysis.record.overlaps_outage(exchange, "stopped", "paused"):
            yield f"{exchange.kind} at device {exchange.device}, {exchange.start_s:.2f} s: status {exchange.status}"


def check_memory(analysis: Analysis) -> Iterator[str]:
    """Promise 3: newer values replace unsent ones, so little waits on the links during any outage."""
    for poll in analysis.record.list_exchanges("status"):
        if (byte_count := poll.reply.get("pending_bytes", 0)) > MAX_PENDING_BYTES:
            yield f"device {poll.device}, {poll.end_s:.2f} s: pending_bytes is {byte_count}"


def check_manifests(analysis: Analysis) -> Iterator[str]:
    """A round counts only the hardware of its manifest, and an agent goes back only if it loses its disk."""
    for item in analysis.rounds.values():
        plan = analysis.deployment.get_plan(item.answer["round"])
        for device, serial in enumerate(analysis.serials[item.round_number]):
            if serial and (device not in plan.members or serial < plan.first_serials.get(device, 0)):
                yield f"{item.format_context()}: counts serial {serial} of the retired device {device}"
    previous: dict[int, tuple[int, float]] = {}
    for poll in (poll for poll in analysis.record.list_exchanges("status") if poll.status == 200):
        version, context = poll.reply["manifest_version"], f"device {poll.device}, {poll.end_s:.2f} s"
        if any(answer["round"] // ROUNDS_PER_VERSION + 1 != version for answer in poll.reply["answers"]):
            yield f"{context}: an answer's round does not belong to manifest version {version}"
        previous_version, previous_s = previous.get(poll.device, (0, 0))
        if version < previous_version and not analysis.record.has_lost_disk(
            poll.device, previous_s, poll.end_s
        ):
            yield f"{context}: manifest version {version} follows {previous_version}"
        previous[poll.device] = (version, poll.start_s)
