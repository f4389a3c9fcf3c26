"""Settled answers are exact, final and labelled as promised, and a cycle has one binding round."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from ..analysis import Analysis
from ..deployment import QUORUM
from ..record import Exchange
from ..solver import compute_relative_error, solve_workflow

TOLERANCE = 1e-6
#: The rounding error of the audit's own solver.
SOLVER_ERROR = 1e-9
UPSTREAM_STAGES = {"allocation": "mean_moisture", "groundwater": "allocation"}
MESH_WIDE_STAGES = ("serials", "mean_moisture")
ROUND_FIELDS = (
    *("records_digest", "parameters", "binding_cycle", "inputs_fixed_unix_s"),
    *("contributor_count", "absent", "excluded", "suspended"),
)


def check_values(analysis: Analysis) -> Iterator[str]:
    """Promise 4: a settled value is exact, within its own bound, for inputs and a quota that were submitted."""
    solutions = {}
    for item in analysis.rounds.values():
        serials = enumerate(analysis.serials[item.round_number])
        writes = [analysis.inputs[device].get(serial) for device, serial in serials if serial]
        inputs = {write.device: write.request["body"] for write in writes if write and is_usable(write)}
        quota = item.answer["parameters"]["quota_m3"]
        if len(inputs) < len(writes) or (quota is not None and not is_usable(analysis.quotas.get(quota))):
            yield f"{item.format_context()}: uses an input or quota that was refused or never submitted"
        plan = analysis.deployment.get_plan(item.answer["round"])
        balances = analysis.balances.get(item.round_number, {})
        if balances.keys() == analysis.deployment.allotments.keys():
            solution = solve_workflow(analysis.deployment, plan, inputs, quota, balances)
            solutions[item.round_number] = (len(writes), solution)
        elif balances:
            yield f"{item.format_context()}: has the balances {balances}"
    for item in (item for item in analysis.settled if item.round_number in solutions):
        answer, (contributor_count, solution) = item.answer, solutions[item.round_number]
        if answer["contributor_count"] != contributor_count:
            yield f"{item.format_context()}: contributor_count is not {contributor_count}"
        elif answer["stage"] in ("serials", "balance"):
            continue
        elif answer["stage"] not in solution:
            yield f"{item.format_context()}: is settled, but has no solution"
        else:
            error = compute_relative_error(answer["value"], solution[answer["stage"]], item.exchange.device)
            if not error <= min(answer["error_bound"] + SOLVER_ERROR, TOLERANCE):
                yield f"{item.format_context()}: error is {error:.2e}; error_bound is {answer['error_bound']}"


def is_usable(write: Exchange | None) -> bool:
    """A round may hold a quota that a later one supersedes before its agent has replied."""
    return (
        write is not None
        and bool(write.request.get("is_valid", True))
        and write.status in (200, 202, 409, 503, None)
    )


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
        elif any(answer is other for other in item.exchange.reply.get("answers", [])):
            for other in item.exchange.reply.get("answers", []):
                if other["stage"] == UPSTREAM_STAGES.get(answer["stage"]) and other["label"] != "settled":
                    yield f"{item.format_context()}: is settled while {other['stage']} is partial"


def check_finality(analysis: Analysis) -> Iterator[str]:
    """A round has one result, the same at every honest device and in every boot."""
    results: dict[tuple[Any, ...], Any] = {}
    for item in analysis.settled:
        stage = item.answer["stage"]
        scopes = {"value": (stage, None if stage in MESH_WIDE_STAGES else item.exchange.device)}
        scopes["groups"] = (stage, None)
        for name in (*scopes, *ROUND_FIELDS):
            expected = results.setdefault((item.round_number, name, scopes.get(name)), item.answer[name])
            if item.answer[name] != expected:
                yield f"{item.format_context()}: {name} is {item.answer[name]}, and was settled as {expected}"


def check_round_order(analysis: Analysis) -> Iterator[str]:
    """A device never settles an earlier round after a later one, whatever happens to its disk."""
    current = [item for item in analysis.settled if item.is_current]
    current.sort(key=lambda item: (item.exchange.device, item.exchange.end_s))
    for _, items in itertools.groupby(current, lambda item: item.exchange.device):
        end_times, max_rounds = [0.0], [0]
        for item in items:
            earlier_round = max_rounds[bisect.bisect_left(end_times, item.exchange.start_s) - 1]
            if item.round_number < earlier_round:
                yield f"{item.format_context()}: is settled after round {earlier_round}"
            end_times.append(item.exchange.end_s)
            max_rounds.append(max(max_rounds[-1], item.round_number))


def check_binding_rounds(analysis: Analysis) -> Iterator[str]:
    """A cycle has at most one binding round, which is offered only in that cycle. Without faults it has one."""
    rounds: dict[int, int] = {}
    for item in analysis.settled:
        cycle, exchange = item.answer["binding_cycle"], item.exchange
        if cycle is not None and rounds.setdefault(cycle, item.round_number) != item.round_number:
            yield f"{item.format_context()}: binds cycle {cycle}, as round {rounds[cycle]} does"
        if exchange.kind == "binding" and (
            cycle is None
            or exchange.end_s < analysis.get_cycle_start_s(cycle)
            or exchange.start_s > analysis.get_cycle_start_s(cycle + 1)
        ):
            yield f"{item.format_context()}: is offered outside its binding_cycle {cycle}"
    for cycle in analysis.record.fault_free_cycles:
        if devices := analysis.list_devices_without_binding(cycle):
            yield f"cycle {cycle} had no fault, but {devices} did not offer its binding round in time"


def check_binding_allocations(analysis: Analysis) -> Iterator[str]:
    """Valves that each deliver the largest binding allocation that they saw in a cycle stay within its quota."""
    allocations: dict[int, dict[int, float]] = defaultdict(lambda: defaultdict(float))
    quotas: dict[int, float] = {}
    for item in analysis.settled:
        cycle, device = item.answer["binding_cycle"], item.exchange.device
        if cycle is not None and item.answer["stage"] == "allocation":
            allocations[cycle][device] = max(allocations[cycle][device], item.answer["value"])
            quotas[cycle] = item.answer["parameters"]["quota_m3"]
    for cycle, quota in quotas.items():
        if (total := sum(allocations[cycle].values())) > quota * (1 + TOLERANCE):
            yield f"cycle {cycle}: the binding allocations sum to {total}; the quota is {quota}"


def check_membership(analysis: Analysis) -> Iterator[str]:
    """Only a corrupt device is excluded, a dropped input does not count, and a quorum of the devices is present."""
    for item in analysis.observations:
        for device in item.answer["excluded"]:
            if not analysis.was_ever_corrupt(device):
                yield f"{item.format_context()}: excludes the honest device {device}"
    for number, item in analysis.rounds.items():
        if len(item.answer["absent"]) > (1 - QUORUM) * len(analysis.deployment.get_plan(number).members):
            yield f"{item.format_context()}: is settled without {item.answer['absent']}"
        for device in (*item.answer["excluded"], *item.answer["suspended"]):
            if analysis.serials[number][device]:
                yield f"{item.format_context()}: counts the excluded or suspended device {device}"


def check_partitions(analysis: Analysis) -> Iterator[str]:
    """Rounds that begin during a partition settle on at most one side."""
    for episode in analysis.record.episodes:
        rounds = {
            number for number in analysis.rounds if analysis.get_round_start_s(number) > episode.start_s
        }
        sides = {
            item.exchange.device in episode.devices
            for item in analysis.settled
            if item.exchange.end_s < episode.disconnection_end_s and item.round_number in rounds
        }
        if len(sides) > 1:
            yield f"{episode.kind} at {episode.start_s:.2f} s: both sides settled a new round"
