"""Shows on every run that each check can fail: a mutation plants one violation in a copy of the real record."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from . import checks
from .analysis import Analysis
from .record import Episode, Exchange, Outage, Record


def edit_answers(
    analysis: Analysis, stage: str | None, edit: Callable[[dict[str, Any]], dict[str, Any]]
) -> Record:
    """Returns the record with the fields that `edit` returns replaced in the settled answers of `stage`, or all."""

    def edit_answer(answer: dict[str, Any]) -> dict[str, Any]:
        return (
            answer | edit(answer)
            if stage in (None, answer["stage"]) and answer["label"] == "settled"
            else answer
        )

    return edit_exchanges(
        analysis,
        "status",
        lambda item: replace(
            item, reply=item.reply | {"answers": [*map(edit_answer, item.reply["answers"])]}
        ),
    )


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


def list_mutations(analysis: Analysis) -> Iterator[tuple[str, checks.Check, Record]]:
    record = analysis.record
    for stage in ("mean_moisture", "allocation", "groundwater"):
        biased = edit_answers(analysis, stage, lambda answer: {"value": answer["value"] * (1 + 2e-6)})
        yield f"{stage} is off by 2e-6", checks.check_values, biased
    lost_input = add_lost_writes(analysis, "input", lambda index: {"serial": -index})
    yield "an input is lost", checks.check_acknowledged_writes, lost_input
    yield "an agent ignores its own input", checks.check_own_input, lost_input
    lost_quota = add_lost_writes(
        analysis, "quota", lambda index: {"body": {"version": 1 << 60, "value": -index}}
    )
    yield "a quota is lost", checks.check_acknowledged_writes, lost_quota
    partial = edit_answers(analysis, "allocation", lambda _: {"label": "partial", "reason": "in_progress"})
    yield "a stage does not wait", checks.check_labels, partial
    yield "a stage never settles", checks.check_recovery, partial
    excluded = edit_answers(analysis, "serials", lambda _: {"excluded": [*analysis.deployment.devices]})
    yield "honest devices are excluded", checks.check_omitted_devices, excluded
    absent = edit_answers(analysis, None, lambda _: {"absent": [*analysis.deployment.devices]})
    absent.exchanges, absent.episodes = absent.list_exchanges("status", "input"), record.episodes[:1]
    restart_s = record.episodes[0].start_s + 1e-6
    absent.outages = [Outage("stopped", device, 0, restart_s) for device in analysis.deployment.devices]
    yield "a device acknowledges and is absent", checks.check_restarted_devices, absent
    partition = Episode(
        "partition",
        analysis.deployment.plans[0].members[:1],
        0,
        disconnection_end_s=record.episodes[-1].recovery_end_s,
    )
    yield "both sides settle", checks.check_partitions, replace(record, episodes=[partition])
    accepted = edit_exchanges(
        analysis, "input", lambda item: replace(item, request=item.request | {"is_valid": False})
    )
    yield "an invalid input is accepted", checks.check_receipts, accepted
    yield "a refused input counts", checks.check_values, accepted
    yield "versions decrease", checks.check_versions, replace(record, exchanges=record.exchanges[::-1])
    stuck = edit_exchanges(analysis, "subscribe", lambda item: replace(item, reply=item.reply | {"value": 0}))
    yield "a subscription is stuck", checks.check_subscriptions, stuck
    unanswered = edit_exchanges(analysis, "publish", lambda item: replace(item, status=None))
    yield "an agent does not reply", checks.check_availability, unanswered
    queued = edit_exchanges(
        analysis, "status", lambda item: replace(item, reply=item.reply | {"pending_bytes": 1 << 21})
    )
    yield "values are queued", checks.check_memory, queued
    mixed = edit_exchanges(
        analysis, "status", lambda item: replace(item, reply=item.reply | {"manifest_version": 99})
    )
    yield "an answer belongs to another manifest", checks.check_manifests, mixed


def list_undetected_mutations(analysis: Analysis) -> Iterator[str]:
    for name, check, record in list_mutations(analysis):
        if next(check(Analysis(analysis.deployment, record)), None) is None:
            yield f"{check.__name__} does not detect that {name}"
