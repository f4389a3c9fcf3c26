"""Promise 1: what a 200 and a 202 mean, for inputs, quotas and suspensions."""

import bisect
import itertools
from collections.abc import Iterator

from ..analysis import Analysis
from ..record import Exchange

#: `inputs_fixed_unix_s` is rounded down to whole seconds.
ROUNDING_S = 1


def check_acknowledged_writes(analysis: Analysis) -> Iterator[str]:
    """A round counts each write that got a 200 before it began or before a fresh wait, absent devices included."""
    cases = [(item, analysis.get_round_start_s(number)) for number, item in analysis.rounds.items()]
    cases += [
        (item, item.exchange.start_s) for item in analysis.settled if item.exchange.request.get("is_fresh")
    ]
    for item, time_s in cases:
        omitted = analysis.list_dropped_devices(item.answer)
        for device, serial in enumerate(analysis.serials.get(item.round_number, [])):
            if device not in omitted and (lost := analysis.find_lost_input(device, serial, time_s, {200})):
                yield (
                    f"{item.format_context()}: uses serial {serial} of device {device}, although serial "
                    f"{lost.request['serial']} was acknowledged at {lost.end_s:.2f} s, before {time_s:.2f} s"
                )
        if lost := analysis.find_lost_quota(item.answer, time_s):
            yield f"{item.format_context()}: lacks the quota that device {lost.device} took at {lost.end_s:.2f} s"


def check_decided_inputs(analysis: Analysis) -> Iterator[str]:
    """A 200 means that a decided round holds the input. So the latest round that its agent knows counts it."""
    rounds = sorted(analysis.rounds)
    for poll in (poll for poll in analysis.record.list_exchanges("status") if poll.status == 200):
        index = bisect.bisect_left(rounds, poll.reply["round"])
        if poll.reply["is_catching_up"] or index == len(rounds):
            continue
        item, serial = analysis.rounds[rounds[index]], analysis.serials[rounds[index]][poll.device]
        if poll.device not in analysis.list_dropped_devices(item.answer) and (
            lost := analysis.find_lost_input(poll.device, serial, poll.start_s, {200})
        ):
            yield (
                f"{item.format_context()}: lacks serial {lost.request['serial']} of device {poll.device}, "
                f"which was acknowledged by round {poll.reply['round']}"
            )


def check_window_inputs(analysis: Analysis) -> Iterator[str]:
    """Without faults, the binding round counts every input that was stored in its window, whatever the reply."""
    for number, item in analysis.rounds.items():
        if (cycle := item.answer["binding_cycle"]) in analysis.record.fault_free_cycles:
            time_s = analysis.get_window_end_s(cycle) - ROUNDING_S
            for device in set(analysis.deployment.devices) - analysis.list_dropped_devices(item.answer):
                if lost := analysis.find_lost_input(
                    device, analysis.serials[number][device], time_s, {200, 202}
                ):
                    yield f"{item.format_context()}: lacks serial {lost.request['serial']} of device {device}"


def check_counted_inputs(analysis: Analysis) -> Iterator[str]:
    """An input that a settled round has counted is as safe as an acknowledged one."""
    counted: dict[int, Exchange] = {}
    for number, item in analysis.rounds.items():
        first_serials = analysis.deployment.get_plan(number).first_serials
        for device in set(analysis.deployment.devices) - analysis.list_dropped_devices(item.answer):
            write, earlier = (
                analysis.inputs[device].get(analysis.serials[number][device]),
                counted.get(device),
            )
            if earlier and earlier.request["serial"] < first_serials.get(device, 0):
                earlier = None
            if earlier and (not write or write.end_s < earlier.start_s):
                yield f"{item.format_context()}: lacks the counted serial {earlier.request['serial']} of device {device}"
            elif write:
                counted[device] = write


def check_stated_times(analysis: Analysis) -> Iterator[str]:
    """An answer says when its inputs were fixed: after the previous decision, and before it settled."""
    for number, item in analysis.rounds.items():
        time_s = item.answer["inputs_fixed_unix_s"] - analysis.record.unix_offset_s
        if not analysis.undecided_times[number] - ROUNDING_S <= time_s <= item.exchange.end_s:
            yield f"{item.format_context()}: its inputs cannot have been fixed at {time_s:.2f} s"


def check_command_order(analysis: Analysis) -> Iterator[str]:
    """Of the quotas that replace one version, at most one takes effect, and no round returns to an earlier one."""
    effective = [quota for quota in analysis.quotas.values() if quota.status == 200]
    latest_version = 0
    for item in analysis.rounds.values():
        if quota := analysis.quotas.get(item.answer["parameters"]["quota_m3"]):
            effective.append(quota)
            if (version := quota.request["body"]["after_version"]) < latest_version:
                yield f"{item.format_context()}: its quota replaces version {version}, not {latest_version}"
            latest_version = max(latest_version, version)
    winners: dict[int, Exchange] = {}
    for quota in (quota for quota in effective if not analysis.was_corrupt(quota.device, quota.end_s)):
        version = quota.request["body"]["after_version"]
        if winners.setdefault(version, quota) is not quota:
            yield f"quota at device {quota.device}, {quota.end_s:.2f} s: another has replaced version {version} too"


def check_suspensions(analysis: Analysis) -> Iterator[str]:
    """A round suspends exactly the devices of the list that was acknowledged when it began, or of a later one."""
    orders = analysis.record.list_exchanges("suspension")
    for number, item in analysis.rounds.items():
        admissible: list[list[int]] = [[]]
        for order in (order for order in orders if order.start_s < item.exchange.end_s):
            if order.status == 200 and order.end_s < analysis.get_round_start_s(number):
                admissible.clear()
            admissible.append(order.request["devices"])
        if sorted(item.answer["suspended"]) not in admissible:
            yield f"{item.format_context()}: suspends {item.answer['suspended']}; expected one of {admissible}"


def check_own_input(analysis: Analysis) -> Iterator[str]:
    """An agent that holds an input newer than its answer does not label that answer settled."""
    for item in analysis.settled:
        device = item.exchange.device
        if (
            item.is_current
            and item.round_number in analysis.serials
            and device not in item.answer["suspended"]
        ):
            serial = analysis.serials[item.round_number][device]
            if lost := analysis.find_lost_input(device, serial, item.exchange.start_s, {200, 202}):
                yield f"{item.format_context()}: uses its own serial {serial}, not {lost.request['serial']}"


def check_isolated_receipts(analysis: Analysis) -> Iterator[str]:
    """No write gets a 200 on a side that holds no quorum of any council that was ever in charge."""
    polls = (poll for poll in analysis.record.list_exchanges("status") if poll.status == 200)
    councils = {
        (frozenset(poll.reply["council"]["members"]), poll.reply["council"]["quorum"]) for poll in polls
    }
    writes = analysis.record.list_exchanges("input", "quota")
    for episode, write in itertools.product(analysis.record.episodes, writes):
        if (
            write.status == 200
            and episode.start_s < write.start_s <= write.end_s < episode.disconnection_end_s
        ):
            side = set(episode.devices)
            side = side if write.device in side else set(analysis.deployment.devices) - side
            if all(len(members & side) < quorum for members, quorum in councils):
                yield f"{write.kind} at device {write.device}, {write.end_s:.2f} s: status 200 without a quorum"


def check_receipts(analysis: Analysis) -> Iterator[str]:
    """Invalid writes get a 422, a quota with a rival for its version may get a 409, and all others get a 200 or a 202."""
    for write in analysis.record.list_exchanges("input", "quota"):
        expected = {200, 202}
        if analysis.record.overlaps_outage(write, "full_disk"):
            expected.add(507)
        if write.kind == "quota" and any(
            other.start_s < write.end_s
            and other.request["body"]["value"] != write.request["body"]["value"]
            and other.request["body"]["after_version"] == write.request["body"]["after_version"]
            for other in analysis.quotas.values()
        ):
            expected.add(409)
        expected = expected if write.request.get("is_valid", True) else {422}
        if analysis.record.overlaps_outage(write, "stopped") or analysis.record.is_unconfirmed_input(write):
            expected.add(503)
        if write.status is not None and write.status not in expected:
            yield f"{write.kind} at device {write.device}, {write.end_s:.2f} s: status {write.status}, not {expected}"
