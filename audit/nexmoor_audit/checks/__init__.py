"""The checks of a record. Each yields a message for each violation."""

from collections.abc import Callable, Iterator

from ..analysis import Analysis
from . import answers, billing, claims, operation, pubsub, writes

Check = Callable[[Analysis], Iterator[str]]
CHECKS: list[Check] = [
    answers.check_values,
    answers.check_labels,
    answers.check_finality,
    answers.check_round_order,
    answers.check_binding_rounds,
    answers.check_binding_allocations,
    answers.check_membership,
    answers.check_partitions,
    writes.check_acknowledged_writes,
    writes.check_decided_inputs,
    writes.check_window_inputs,
    writes.check_counted_inputs,
    writes.check_stated_times,
    writes.check_command_order,
    writes.check_suspensions,
    writes.check_own_input,
    writes.check_isolated_receipts,
    writes.check_receipts,
    claims.check_single_grants,
    claims.check_granted_volumes,
    claims.check_refused_claims,
    claims.check_reports,
    claims.check_stated_inputs,
    billing.check_ledger_rounds,
    billing.check_billed_volumes,
    billing.check_balances,
    pubsub.check_subscriptions,
    pubsub.check_versions,
    operation.check_recovery,
    operation.check_availability,
    operation.check_memory,
    operation.check_manifests,
]
