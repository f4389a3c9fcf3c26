# The retry of `set-parameter` overwrote a later quota

A model tester saw it once on the release binary of 4e73ac9. A command waited at a cut-off agent while a later one set the quota to 0 elsewhere. When the agent returned, the first was refused, signed again and replaced 0 by 100. Both exited with 0.

## Cause

The Rust and Python clients repeated a refused order with the next version, for agents that had missed an earlier order.

## Fix

No client signs a refused order again. The agent cannot tell whether the other order was acknowledged before the call or during it, so the operator decides.

## Test

`crates/nexmoor/tests/agent/order_history.rs`: `a_waiting_command_does_not_overwrite_a_later_acknowledged_quota`, which settled on 100 without the fix.

`a_client_of_an_outdated_agent_signs_again_and_its_quota_is_used` required the retry in a history that the agent cannot tell from this one. It is replaced by `a_client_of_an_outdated_agent_is_refused_once_and_then_its_quota_is_used`, which requires the 409, the other quota, and then all that the old test did from a second call.

## Rejected and remaining

Retrying only at an agent that has just started would keep the bug for one that is also cut off.
A parameter that got a 202 may still take effect later, as that reply says. Two such orders at a cut-off agent outrank one that was acknowledged elsewhere meanwhile. Allowing only one, as for lists, would keep an operator from correcting a mistake while the rounds are stalled.

## Cost

At an agent that has missed an order, the call fails once with `stale_version`.

Closed by [compare-and-swap](../../decisions/operator-commands.md): a command names the version that it replaces, so none that an agent has stored overrides a later one.
