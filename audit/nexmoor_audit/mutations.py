"""Shows on every run that each check can fail: a mutation plants one violation in a copy of the real record."""

import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from .analysis import Analysis
from .checks import Check, answers, billing, claims, operation, pubsub, writes
from .record import Episode, Exchange, Ledger, Record


def edit_answers(
    analysis: Analysis, stage: str | None, edit: Callable[[dict[str, Any]], dict[str, Any]]
) -> Record:
    """Returns the record with the fields that `edit` returns replaced in the settled answers of `stage`, or all."""

    def edit_answer(answer: dict[str, Any]) -> dict[str, Any]:
        is_edited = stage in (None, answer["stage"]) and answer["label"] == "settled"
        return answer | {"last_settled": None} | (edit(answer) if is_edited else {})

    exchanges = [
        replace(item, reply=item.reply | {"answers": [*map(edit_answer, item.reply["answers"])]})
        if "answers" in item.reply
        else item
        for item in analysis.record.exchanges
        if item.kind not in ("wait", "stream")
    ]
    return replace(analysis.record, exchanges=exchanges)


def edit_exchanges(analysis: Analysis, kind: str, edit: Callable[[Exchange], Exchange]) -> Record:
    exchanges = [
        edit(item) if item.kind == kind and item.status == 200 else item for item in analysis.record.exchanges
    ]
    return replace(analysis.record, exchanges=exchanges)


def add_lost_writes(analysis: Analysis, kind: str, build_request: Callable[[int], dict[str, Any]]) -> Record:
    """Returns the record in which each write of `kind` is followed by an acknowledged one that nobody got."""
    exchanges = list(analysis.record.exchanges)
    for index, write in enumerate(analysis.record.list_exchanges(kind), start=1):
        time_s = write.end_s + 1e-6
        exchanges.append(Exchange(kind, write.device, build_request(index), time_s, time_s, 200))
    return replace(analysis.record, exchanges=sorted(exchanges, key=lambda exchange: exchange.start_s))


def drop_last_window_input(analysis: Analysis) -> Record:
    """Returns the record in which one device's last input of one fault-free window is missing from its binding round.

    The round counts that device's previous input instead. An added write would not do: a counted input from after the
    window hides it.
    """
    deployment, cycle = analysis.deployment, analysis.record.fault_free_cycles[-1]
    device, window_end_s = deployment.busy_devices[0], analysis.get_window_end_s(cycle) - writes.ROUNDING_S
    stored = [write for write in analysis.inputs[device].values() if write.status in (200, 202)]
    last_start_s = max(write.start_s for write in stored if write.end_s < window_end_s)
    previous = max((write for write in stored if write.end_s < last_start_s), key=lambda write: write.end_s)
    field_index, shift, _ = deployment.locate_code(device)

    def replace_code(answer: dict[str, Any]) -> dict[str, Any]:
        sums, counted_code = list(answer["value"]), deployment.decode_codes(answer["value"])[device]
        sums[field_index] += (
            deployment.compute_code(device, previous.request["serial"]) - counted_code
        ) << shift
        return {"value": sums} if answer["binding_cycle"] == cycle else {}

    return edit_answers(analysis, "serials", replace_code)


def list_mutations(analysis: Analysis) -> Iterator[tuple[str, Check, Record]]:
    record = analysis.record
    for stage in ("mean_moisture", "allocation", "groundwater"):
        biased = edit_answers(analysis, stage, lambda answer: {"value": answer["value"] * (1 + 2e-6)})
        yield f"{stage} is off by 2e-6", answers.check_values, biased
    lost_input = add_lost_writes(analysis, "input", lambda index: {"serial": -index})
    yield "an input is lost", writes.check_acknowledged_writes, lost_input
    yield "an input is acknowledged before its round", writes.check_decided_inputs, lost_input
    yield "an input misses its binding round", writes.check_window_inputs, drop_last_window_input(analysis)
    yield "an agent ignores its own input", writes.check_own_input, lost_input
    lost_quota = add_lost_writes(
        analysis, "quota", lambda index: {"body": {"after_version": 1 << 60, "value": -index}}
    )
    yield "a quota is lost", writes.check_acknowledged_writes, lost_quota
    partial = edit_answers(analysis, "allocation", lambda _: {"label": "partial", "reason": "in_progress"})
    yield "a stage does not wait", answers.check_labels, partial
    yield "a stage never settles", operation.check_recovery, partial
    excluded = edit_answers(analysis, "serials", lambda _: {"excluded": [*analysis.deployment.devices]})
    yield "honest devices are excluded", answers.check_membership, excluded
    suspended = edit_answers(analysis, None, lambda _: {"suspended": [*analysis.deployment.devices]})
    yield "devices are suspended without an order", writes.check_suspensions, suspended
    absent = edit_answers(
        analysis,
        "serials",
        lambda answer: {"value": [0, *answer["value"][1:]], "absent": analysis.deployment.busy_devices},
    )
    yield "an absent device is not counted", writes.check_acknowledged_writes, absent
    counter = itertools.count()
    changing = edit_answers(analysis, "allocation", lambda answer: {"value": answer["value"] + next(counter)})
    yield "a round settles twice", answers.check_finality, changing
    yield "the allocations exceed the quota", answers.check_binding_allocations, changing
    reversed_rounds = edit_answers(
        analysis, None, lambda answer: {"round": max(analysis.rounds) - answer["round"]}
    )
    yield "rounds go back", answers.check_round_order, reversed_rounds
    yield "a counted input is lost", writes.check_counted_inputs, reversed_rounds
    all_binding = edit_answers(
        analysis,
        None,
        lambda answer: {"binding_cycle": answer["binding_cycle"] or record.fault_free_cycles[0]},
    )
    yield "every round is binding", answers.check_binding_rounds, all_binding
    backdated = edit_answers(
        analysis, None, lambda answer: {"inputs_fixed_unix_s": answer["inputs_fixed_unix_s"] - 60}
    )
    yield "the inputs' time is backdated", writes.check_stated_times, backdated
    isolated_device = analysis.deployment.busy_devices[0]
    partitioned = replace(
        record, episodes=[Episode("partition", [isolated_device], 0, disconnection_end_s=math.inf)]
    )
    yield "both sides settle", answers.check_partitions, partitioned
    yield "an isolated device acknowledges", writes.check_isolated_receipts, partitioned
    accepted = edit_exchanges(
        analysis, "input", lambda item: replace(item, request=item.request | {"is_valid": False})
    )
    yield "an invalid input is accepted", writes.check_receipts, accepted
    refused = edit_exchanges(analysis, "quota", lambda item: replace(item, status=409))
    yield "a quota without a rival is refused", writes.check_receipts, refused
    yield "a refused input counts", answers.check_values, accepted
    yield "versions decrease", pubsub.check_versions, replace(record, exchanges=record.exchanges[::-1])
    stuck = edit_exchanges(analysis, "subscribe", lambda item: replace(item, reply=item.reply | {"value": 0}))
    yield "a subscription is stuck", pubsub.check_subscriptions, stuck
    unanswered = edit_exchanges(analysis, "publish", lambda item: replace(item, status=None))
    yield "an agent does not reply", operation.check_availability, unanswered
    queued = edit_exchanges(
        analysis, "status", lambda item: replace(item, reply=item.reply | {"pending_bytes": 1 << 21})
    )
    yield "values are queued", operation.check_memory, queued
    mixed = edit_exchanges(
        analysis, "status", lambda item: replace(item, reply=item.reply | {"manifest_version": 99})
    )
    yield "an answer belongs to another manifest", operation.check_manifests, mixed
    rivals = add_lost_writes(analysis, "quota", lambda index: {"body": {"after_version": 0, "value": -index}})
    yield "two quotas replace one version", writes.check_command_order, rivals
    if record.ledger:
        yield from list_valve_mutations(analysis, record.ledger)


def list_valve_mutations(analysis: Analysis, ledger: Ledger) -> Iterator[tuple[str, Check, Record]]:
    record, counter = analysis.record, itertools.count()

    def edit_replies(kind: str, edit: Callable[[dict[str, Any]], dict[str, Any]]) -> Record:
        return edit_exchanges(analysis, kind, lambda item: replace(item, reply=item.reply | edit(item.reply)))

    def scale_column(column: str, factor: float) -> Record:
        volumes = {key: row | {column: row[column] * factor} for key, row in ledger.volumes.items()}
        return replace(record, ledger=replace(ledger, volumes=volumes))

    grant = analysis.list_grants()[-1]
    rival = replace(grant, reply=grant.reply | {"claim_id": "rival"})
    yield "a cycle is granted twice", claims.check_single_grants, replace(record, exchanges=[grant, rival])
    growing = edit_replies("claim", lambda reply: {"granted": reply["granted"] + next(counter)})
    yield "a retry gets more", claims.check_single_grants, growing
    closed_inputs = [
        Exchange(
            "input",
            item.device,
            {"serial": -index, "body": {"max_m3": 0}},
            item.start_s - 2e-6,
            item.start_s - 1e-6,
            200,
        )
        for index, item in enumerate(analysis.list_grants(), start=1)
    ]
    unlimited = replace(record, exchanges=record.exchanges + closed_inputs)
    yield "a grant exceeds the latest max_m3", claims.check_granted_volumes, unlimited
    yield "a grant is 0", claims.check_granted_volumes, edit_replies("claim", lambda _: {"granted": 0})
    other_round = edit_replies("claim", lambda reply: {"round": reply["round"] + 1})
    yield "a grant rests on another round", claims.check_granted_volumes, other_round
    extended = edit_replies("claim", lambda reply: {"valid_for_s": reply["valid_for_s"] + 2})
    yield "a grant outlasts its cycle", claims.check_granted_volumes, extended
    for code in ("already_claimed", "claim_history_unknown"):
        refusals = [replace(item, status=409, reply={"code": code}) for item in analysis.list_grants()]
        yield f"{code} has no cause", claims.check_refused_claims, replace(record, exchanges=refusals)
    yield "a claim is forgotten", claims.check_reports, edit_replies("delivery", lambda _: {"granted": None})
    reports = [replace(item, status=200) for item in record.list_exchanges("delivery")]
    yield "a report is changed", claims.check_reports, replace(record, exchanges=reports)
    refusals = [replace(item, status=422, reply={"code": "unknown_claim"}) for item in reports]
    refused = replace(record, exchanges=[*record.list_exchanges("claim"), *refusals])
    yield "an intact disk knows no claim", claims.check_reports, refused
    yield "the ledger has other shares", billing.check_ledger_rounds, scale_column("allocated", 1.0001)
    yield (
        "the ledger lacks a cycle",
        billing.check_ledger_rounds,
        replace(record, ledger=replace(ledger, rounds={})),
    )
    yield "water is billed twice", billing.check_billed_volumes, scale_column("delivered", 1.0001)
    yield "water is not billed", billing.check_billed_volumes, scale_column("delivered", 0.9999)
    yield "an unreported claim is confirmed", billing.check_billed_volumes, scale_column("unconfirmed", 0)
    yield "a balance is charged too much", billing.check_balances, scale_column("allocated", 0.9999)
    exhausted = edit_answers(
        analysis, "balance", lambda answer: {"groups": dict.fromkeys(answer["groups"], 0)}
    )
    yield "the allocation ignores a balance", answers.check_values, exhausted
    misstated = edit_answers(analysis, "serials", lambda _: {"counted_input": {}})
    yield "counted_input is another input", claims.check_stated_inputs, misstated
    fresh = edit_answers(analysis, None, lambda _: {"is_input_outdated": False})
    yield "an outdated input is not stated", claims.check_stated_inputs, fresh


def list_undetected_mutations(analysis: Analysis) -> Iterator[str]:
    for name, check, record in list_mutations(analysis):
        if next(check(Analysis(analysis.deployment, record)), None) is None:
            yield f"{check.__name__} does not detect that {name}"
