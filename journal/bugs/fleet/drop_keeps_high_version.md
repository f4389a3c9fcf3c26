# `--drop-parameters` kept an order with a large version

Found by a model tester on running agents. `operator.key` had signed a quota with a date and time as its version. The rotation printed that all values were dropped, and the quota stayed.

## Cause

It revoked only the versions up to the new floor, 2⁴³.

## Fix

The floor rises by that step above the highest plausible version that the agent holds. That first fix missed the tester's run, which named no agent, and versions above 2⁶².
So each device also deletes every stored order when it passes such a manifest, whatever its version and however late the device returns. Orders never cross a link between two manifests. A client that waits for one is refused.

## Test

`drop_parameters_drops_a_version_far_above_the_floor` and `drop_parameters_without_an_agent_drops_a_version_far_above_the_floor` in `crates/nexmoor/tests/agent/order_history.rs`. The second was an expected failure.

## Remaining

Without an agent, the signature of such an order stays valid, so whoever has kept a copy can submit it again until `operator.key` is rotated. Signing the floor with each order would end that, but changes what clients sign.

## Cost

None.

Closed by [compare-and-swap](../../decisions/operator-commands.md): a drop changes every version, so no earlier command is admissible.
