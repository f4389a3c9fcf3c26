"""An agent grants each cycle once and within its binding round, refuses only with a cause, and keeps reports final."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..analysis import Analysis
from ..record import Exchange

#: The most by which an agent's mesh time may differ from the host's clock, which all agents share.
CLOCK_ERROR_S = 1


def format_context(exchange: Exchange) -> str:
    return f"{exchange.request['body']['claim_id']} at device {exchange.device}, {exchange.end_s:.2f} s"


def check_single_grants(analysis: Analysis) -> Iterator[str]:
    """One `claim_id` gets a cycle, unless the disk is replaced by an image of that cycle. A retry never gets more."""
    record = analysis.record
    grants: dict[tuple[int, int], Exchange] = {}
    previous_grants: dict[str, Exchange] = {}
    for grant in analysis.list_grants():
        cycle, claim_id = grant.reply["cycle"], grant.reply["claim_id"]
        first, previous = (
            grants.setdefault((grant.device, cycle), grant),
            previous_grants.get(claim_id, grant),
        )
        has_image_of_cycle = record.snapshot_s >= analysis.get_cycle_start_s(cycle)
        if first.reply["claim_id"] != claim_id and not (
            has_image_of_cycle and record.has_lost_disk(grant.device, first.start_s, grant.end_s)
        ):
            yield f"{format_context(grant)}: gets cycle {cycle}, as {first.reply['claim_id']} did"
        is_larger = previous.reply["cycle"] != cycle or previous.reply["granted"] < grant.reply["granted"]
        if is_larger and not record.has_lost_disk(grant.device, previous.start_s, grant.end_s):
            yield f"{format_context(grant)}: gets {grant.reply} after {previous.reply}"
        previous_grants[claim_id] = grant


def check_granted_volumes(analysis: Analysis) -> Iterator[str]:
    """A grant is the share of the binding round, ends with its cycle, and respects the latest stored `max_m3`."""
    shares = analysis.list_binding_shares()
    first_requests_s: dict[str, float] = {}
    for claim in analysis.record.list_exchanges("claim"):
        first_requests_s.setdefault(claim.request["body"]["claim_id"], claim.start_s)
    for grant in analysis.list_grants():
        reply, device, start_s = grant.reply, grant.device, first_requests_s[grant.reply["claim_id"]]
        share = (reply["round"], reply["allocated"])
        if (expected := shares.get((reply["cycle"], device), share)) != share:
            yield f"{format_context(grant)}: round and allocated are {share}; the binding answer has {expected}"
        remaining_s = analysis.get_cycle_start_s(reply["cycle"] + 1) - grant.start_s
        if reply["valid_for_s"] > max(remaining_s + CLOCK_ERROR_S, 0):
            yield f"{format_context(grant)}: valid_for_s is {reply['valid_for_s']}; {remaining_s:.2f} s remain"
        stored = [
            write for write in analysis.inputs[device].values() if write.status in (200, 202, 503, None)
        ]
        latest_start_s = max(
            (
                write.start_s
                for write in stored
                if write.status in (200, 202)
                and write.end_s < start_s
                and analysis.is_durable(write, grant.end_s)
            ),
            default=-math.inf,
        )
        limits = [
            min(write.request["body"]["max_m3"], reply["allocated"])
            for write in stored
            if latest_start_s <= write.end_s and write.start_s < grant.end_s
        ]
        is_too_small = start_s == grant.start_s and reply["granted"] < min(limits, default=0) * (1 - 1e-6)
        if is_too_small or reply["granted"] > max(limits, default=0) * (1 + 1e-6):
            yield f"{format_context(grant)}: granted is {reply['granted']}; expected one of {set(limits)}"


def check_refused_claims(analysis: Analysis) -> Iterator[str]:
    """`already_claimed` needs another claim or a report in the cycle, and `claim_history_unknown` a start in it."""
    record = analysis.record
    #: For each device, the start of each request that may have taken a cycle, and the end of that cycle.
    occupations: dict[int, list[tuple[float, float]]] = defaultdict(list)
    for request in record.list_exchanges("claim", "delivery"):
        if request.status in (200, 503, None) and not request.reply.get("is_refused"):
            end_s = min(request.end_s, request.start_s + analysis.deployment.schedule_s[0])
            cycle = request.reply.get("cycle", analysis.get_cycle(end_s + CLOCK_ERROR_S))
            occupations[request.device].append((request.start_s, analysis.get_cycle_start_s(cycle + 1)))
    for claim in record.list_exchanges("claim"):
        if claim.status in (200, 503, 504, None) or (
            claim.status == 507 and record.overlaps_outage(claim, "full_disk")
        ):
            continue
        code, start_s = claim.reply["code"], claim.start_s - CLOCK_ERROR_S
        if code == "already_claimed":
            has_cause = any(
                begin_s < claim.end_s and start_s < end_s for begin_s, end_s in occupations[claim.device]
            )
        else:
            has_cause = code == "claim_history_unknown" and any(
                (outage.kind, outage.device) == ("stopped", claim.device)
                and outage.start_s < claim.end_s
                and outage.end_s > analysis.get_cycle_start_s(analysis.get_cycle(start_s))
                for outage in record.outages
            )
        if not has_cause:
            yield f"{format_context(claim)}: status {claim.status} with {code} has no cause"


def check_reports(analysis: Analysis) -> Iterator[str]:
    """While its disk lasts, an agent knows a report's claim, accepts the same volume again, and refuses another."""
    record = analysis.record
    grants = {grant.reply["claim_id"]: grant for grant in analysis.list_grants()}
    first_reports: dict[str, Exchange] = {}
    for report in record.list_exchanges("delivery"):
        body = report.request["body"]
        first, grant = first_reports.setdefault(body["claim_id"], report), grants.get(body["claim_id"])
        if report.status in (503, None) or (
            report.status == 507 and record.overlaps_outage(report, "full_disk")
        ):
            continue
        # An agent that has lost its disk since the grant knows no such claim. It must accept the repetition with `age_s`.
        if (
            grant
            and "age_s" not in body
            and (report.status, report.reply.get("code")) == (422, "unknown_claim")
            and record.has_lost_disk(report.device, grant.start_s, report.end_s)
        ):
            del first_reports[body["claim_id"]]
            continue
        expected = 200 if first.request["body"] == body else 409
        if report.status != expected and not record.has_lost_disk(report.device, first.start_s, report.end_s):
            yield f"{format_context(report)}: status is {report.status}; expected {expected}"
        if grant and report.status == 200 and "cycle" in body:
            is_forgotten = report.reply["granted"] is None
            if report.reply["cycle"] != body["cycle"] or (
                is_forgotten and not record.has_lost_disk(report.device, grant.start_s, report.end_s)
            ):
                yield f"{format_context(report)}: the reply {report.reply} does not match the grant {grant.reply}"


def check_stated_inputs(analysis: Analysis) -> Iterator[str]:
    """A valve can rely on the binding answer's `counted_input`, and `is_input_outdated` reveals a newer stored input."""
    for item in analysis.settled if analysis.record.ledger else ():
        device, answer = item.exchange.device, item.answer
        if (
            item.exchange.kind != "binding"
            or item.round_number not in analysis.serials
            or device in analysis.list_dropped_devices(answer)
        ):
            continue
        serial = analysis.serials[item.round_number][device]
        write = analysis.inputs[device].get(serial)
        if answer["counted_input"] != (write and write.request["body"]):
            yield f"{item.format_context()}: counted_input is {answer['counted_input']}, not serial {serial}"
        lost = not answer["is_input_outdated"] and analysis.find_lost_input(
            device, serial, item.exchange.start_s, {200, 202}
        )
        if lost and not analysis.record.has_lost_disk(device, lost.start_s, item.exchange.end_s):
            yield f"{item.format_context()}: is not outdated, but lacks serial {lost.request['serial']}"
