"""One check for each promise. A check yields a message for each violation."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from .analysis import RECOVERY_TIMEOUT_S, Analysis, Observation
from .deployment import ABSENCE_TIMEOUT_S, PERIOD_S, QUORUM, ROUNDS_PER_VERSION, Deployment
from .record import Exchange
from .solver import compute_relative_error, solve_workflow

TOLERANCE = 1e-6
MAX_PENDING_BYTES = 1 << 20
#: The rounding error of the audit's own solver.
SOLVER_ERROR = 1e-9
UPSTREAM_STAGES = {"allocation": "mean_moisture", "groundwater": "allocation"}
TWO_WAY_PARTITIONS = ("partition", "even_partition", "long_partition")


def list_distinct_answers(analysis: Analysis) -> list[Observation]:
    """Returns the first observation of each settled answer whose inputs are known."""
    ordered = sorted(analysis.settled, key=lambda item: -item.exchange.end_s)
    return list({item.answer_id: item for item in ordered if item.answer_id in analysis.serials}.values())


def check_values(analysis: Analysis) -> Iterator[str]:
    """Promise 4: a settled value is exact, within its own bound, for inputs and a quota that were submitted."""
    solutions = {}
    for item in list_distinct_answers(analysis):
        serials = enumerate(analysis.serials[item.answer_id])
        writes = [analysis.inputs[device].get(serial) for device, serial in serials if serial]
        inputs = {write.device: write.request["body"] for write in writes if write and is_usable(write)}
        quota = item.answer["parameters"]["quota_m3"]
        if len(inputs) < len(writes) or (quota is not None and not is_usable(analysis.quotas.get(quota))):
            yield f"{item.format_context()}: uses an input or quota that was refused or never submitted"
        plan = analysis.deployment.get_plan(item.answer["round"])
        solutions[item.answer_id] = (len(writes), solve_workflow(analysis.deployment, plan, inputs, quota))
    for item in (item for item in analysis.settled if item.answer_id in solutions):
        answer, (contributor_count, solution) = item.answer, solutions[item.answer_id]
        if answer["contributor_count"] != contributor_count:
            yield f"{item.format_context()}: contributor_count is not {contributor_count}"
        elif answer["stage"] == "serials":
            if analysis.deployment.decode_serials(answer["value"]) != analysis.serials[item.answer_id]:
                yield f"{item.format_context()}: another device has other inputs under this records_digest"
        elif answer["stage"] not in solution:
            yield f"{item.format_context()}: is settled, but has no solution"
        else:
            error = compute_relative_error(answer["value"], solution[answer["stage"]], item.exchange.device)
            if not error <= min(answer["error_bound"] + SOLVER_ERROR, TOLERANCE):
                yield f"{item.format_context()}: error is {error:.2e}; error_bound is {answer['error_bound']}"


def is_usable(write: Exchange | None) -> bool:
    return (
        write is not None
        and bool(write.request.get("is_valid", True))
        and write.status in (200, 202, 503, None)
    )


def check_acknowledged_writes(analysis: Analysis) -> Iterator[str]:
    """Promise 1: a round reflects each write that was acknowledged before it began, or before a fresh wait."""
    starts = analysis.compute_round_starts()
    cases = [(item, starts[item.answer["round"]]) for item in list_distinct_answers(analysis)]
    cases += [
        (item, item.exchange.start_s) for item in analysis.settled if item.exchange.request.get("is_fresh")
    ]
    for item, time_s in cases:
        omitted = {*item.answer["absent"], *item.answer["excluded"]}
        omitted |= analysis.deployment.list_nonmembers(analysis.deployment.get_plan(item.answer["round"]))
        for device, serial in enumerate(analysis.serials.get(item.answer_id, [])):
            if device not in omitted and (lost := analysis.find_lost_input(device, serial, time_s, {200})):
                yield (
                    f"{item.format_context()}: uses serial {serial} of device {device}, although serial "
                    f"{lost.request['serial']} was acknowledged at {lost.end_s:.2f} s, before {time_s:.2f} s"
                )
        if lost := analysis.find_lost_quota(item.answer, time_s):
            yield f"{item.format_context()}: lacks the quota that device {lost.device} took at {lost.end_s:.2f} s"


def check_restarted_devices(analysis: Analysis) -> Iterator[str]:
    """A device that has acknowledged an input since its restart is not absent from a later round."""
    starts, record = analysis.compute_round_starts(), analysis.record
    for item in list_distinct_answers(analysis):
        start_s = starts[item.answer["round"]]
        # An earlier restart does not count, since the device may have been cut off since.
        episode_start_s = max(
            episode.start_s for episode in record.episodes if episode.start_s <= item.exchange.end_s
        )
        for device in item.answer["absent"]:
            outages = [
                outage
                for outage in record.outages
                if outage.device == device and outage.start_s < item.exchange.end_s
            ]
            restart_s = outages[-1].end_s if outages else 0
            for write in analysis.inputs[device].values():
                if (
                    write.status == 200
                    and episode_start_s < restart_s < write.start_s < write.end_s < start_s
                ):
                    yield f"{item.format_context()}: device {device} acknowledged at {write.end_s:.2f} s, but is absent"


def check_own_input(analysis: Analysis) -> Iterator[str]:
    """An agent that holds an input newer than its answer does not label that answer settled."""
    for item in analysis.settled:
        if item.is_current and item.answer_id in analysis.serials:
            device = item.exchange.device
            serial = analysis.serials[item.answer_id][device]
            if lost := analysis.find_lost_input(device, serial, item.exchange.start_s, {200, 202}):
                yield f"{item.format_context()}: uses its own serial {serial}, not {lost.request['serial']}"


def check_labels(analysis: Analysis) -> Iterator[str]:
    """Promises 4 and 5: labels are consistent, downstream stages wait, and exposed weak devices are partial."""
    for item in analysis.observations:
        answer, neighbors = item.answer, analysis.deployment.neighbors[item.exchange.device]
        if answer["label"] != "settled":
            if answer["reason"] is None or item.exchange.kind == "wait":
                yield f"{item.format_context()}: is partial without a reason, or ends a wait"
        elif answer["reason"] or answer["missing"] or not answer["error_bound"] <= TOLERANCE:
            yield f"{item.format_context()}: is settled with a reason, missing devices or a large error_bound"
        elif len(neighbors) < 3 and set(neighbors) & set(answer["excluded"]):
            yield f"{item.format_context()}: is settled at a weak device with an excluded neighbor"
        elif item.is_current:
            for other in item.exchange.reply.get("answers", []):
                if other["stage"] == UPSTREAM_STAGES.get(answer["stage"]) and other["label"] != "settled":
                    yield f"{item.format_context()}: is settled while {other['stage']} is partial"


def check_omitted_devices(analysis: Analysis) -> Iterator[str]:
    """Only a corrupt device is excluded, and only a quorum settles without a device, after `absence_timeout`."""
    deployment, episodes = analysis.deployment, analysis.record.episodes
    for item in analysis.observations:
        for device in item.answer["excluded"]:
            if not analysis.was_ever_corrupt(device):
                yield f"{item.format_context()}: excludes the honest device {device}"
    for item in list_distinct_answers(analysis):
        absent, time_s = item.answer["absent"], item.exchange.end_s
        plan = deployment.get_plan(item.answer["round"])
        if absent and (deployment.waits_indefinitely or len(absent) > (1 - QUORUM) * len(plan.members)):
            yield f"{item.format_context()}: is settled without {absent}"
        for device in absent:
            if not any(
                episode.start_s + ABSENCE_TIMEOUT_S <= time_s <= episode.fault_end_s + RECOVERY_TIMEOUT_S
                and device
                in list_disconnected(deployment, {*episode.devices, *deployment.list_nonmembers(plan)})
                for episode in episodes
            ):
                yield f"{item.format_context()}: device {device} is absent, with no fault of absence_timeout"


def list_disconnected(deployment: Deployment, removed: set[int]) -> set[int]:
    """Returns the devices outside the largest component of the mesh without `removed`."""
    remaining = set(deployment.devices) - removed
    components = (deployment.list_reachable(device, removed) for device in remaining)
    largest: list[int] = max(components, key=len, default=[])
    return set(deployment.devices) - set(largest)


def check_partitions(analysis: Analysis) -> Iterator[str]:
    """A round that begins during a partition settles only on a side that holds a quorum."""
    starts, devices = analysis.compute_round_starts(), analysis.deployment.devices
    for episode in (episode for episode in analysis.record.episodes if episode.kind in TWO_WAY_PARTITIONS):
        for item in analysis.settled:
            if (
                episode.start_s
                < starts[item.answer["round"]]
                < item.exchange.end_s
                < episode.disconnection_end_s
            ):
                is_inside = item.exchange.device in episode.devices
                side_size = len(episode.devices) if is_inside else len(devices) - len(episode.devices)
                if side_size < QUORUM * len(devices) or item.answer["contributor_count"] > side_size:
                    yield f"{item.format_context()}: is settled on a side of {side_size} devices"


def check_receipts(analysis: Analysis) -> Iterator[str]:
    """Invalid writes get a 4xx, valid ones a 200, and a 202 once the device has been cut off for a cycle."""
    waits_indefinitely = analysis.deployment.waits_indefinitely
    for write in analysis.record.list_exchanges("input", "quota"):
        expected = {200} if waits_indefinitely else {200, 202}
        for episode in analysis.record.episodes:
            is_cut_off = episode.kind in TWO_WAY_PARTITIONS and write.device in episode.devices
            is_late = episode.start_s + 2 * PERIOD_S + ABSENCE_TIMEOUT_S < write.start_s
            if (
                is_cut_off
                and is_late
                and write.end_s < episode.disconnection_end_s
                and not waits_indefinitely
            ):
                expected = {202}
        if analysis.record.overlaps_outage(write, "full_disk"):
            expected.add(507)
        # A quota with a higher version can overtake this one.
        expected |= {409} if write.kind == "quota" else set()
        expected = expected if write.request.get("is_valid", True) else {422}
        if analysis.record.overlaps_outage(write, "stopped"):
            expected.add(503)
        if write.status is not None and write.status not in expected:
            yield f"{write.kind} at device {write.device}, {write.end_s:.2f} s: status {write.status}, not {expected}"


def check_recovery(analysis: Analysis) -> Iterator[str]:
    """Promises 4 and 5: within 30 s of a fault, every required device settles on all stored writes."""
    for episode in analysis.record.episodes:
        if devices := analysis.list_unrecovered(episode):
            yield f"{episode.kind} {episode.detail} until {episode.end_s:.2f} s: {devices} did not settle in time"
    yield from analysis.record.process_errors


def check_subscriptions(analysis: Analysis) -> Iterator[str]:
    """Loss is repaired, and subscriptions outlast a restart of the publisher and a fleet change."""
    for episode in analysis.record.episodes:
        if pairs := analysis.list_stale_subscriptions(episode):
            yield f"{episode.kind} {episode.detail} until {episode.end_s:.2f} s: {pairs} got no new value in time"


def check_availability(analysis: Analysis) -> Iterator[str]:
    """A running agent answers every request and keeps every stream open, even across a fleet change."""
    for exchange in analysis.record.exchanges:
        is_failed = exchange.status in (None, 500, 503)
        if is_failed and not analysis.record.overlaps_outage(exchange, "stopped", "paused"):
            yield f"{exchange.kind} at device {exchange.device}, {exchange.start_s:.2f} s: status {exchange.status}"


def check_memory(analysis: Analysis) -> Iterator[str]:
    """Promise 3: newer values replace unsent ones, so little waits on the links during any outage."""
    for poll in analysis.record.list_exchanges("status"):
        if (byte_count := poll.reply.get("pending_bytes", 0)) > MAX_PENDING_BYTES:
            yield f"device {poll.device}, {poll.end_s:.2f} s: pending_bytes is {byte_count}"


def check_manifests(analysis: Analysis) -> Iterator[str]:
    """A round counts only the hardware of its manifest, and an agent goes back only if it loses its disk."""
    for item in list_distinct_answers(analysis):
        plan = analysis.deployment.get_plan(item.answer["round"])
        for device, serial in enumerate(analysis.serials[item.answer_id]):
            if serial and (device not in plan.members or serial < plan.first_serials.get(device, 0)):
                yield f"{item.format_context()}: counts serial {serial} of the retired device {device}"
    versions: dict[int, int] = defaultdict(int)
    for poll in (poll for poll in analysis.record.list_exchanges("status") if poll.status == 200):
        version, context = poll.reply["manifest_version"], f"device {poll.device}, {poll.end_s:.2f} s"
        if any(answer["round"] // ROUNDS_PER_VERSION + 1 != version for answer in poll.reply["answers"]):
            yield f"{context}: an answer's round does not belong to manifest version {version}"
        has_lost_disk = any(
            episode.start_s < poll.end_s < episode.recovery_end_s and poll.device in episode.wiped_devices
            for episode in analysis.record.episodes
        )
        if version < versions[poll.device] and not has_lost_disk:
            yield f"{context}: manifest version {version} follows {versions[poll.device]}"
        versions[poll.device] = version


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


Check = Callable[[Analysis], Iterator[str]]
CHECKS: list[Check] = [
    check_values,
    check_acknowledged_writes,
    check_restarted_devices,
    check_own_input,
    check_labels,
    check_omitted_devices,
    check_partitions,
    check_receipts,
    check_recovery,
    check_versions,
    check_subscriptions,
    check_availability,
    check_memory,
    check_manifests,
]
