# `--drop-parameters` kept an order with a large version (open without an agent)

Found by a model tester on running agents. `operator.key` had signed a quota with a date and time as its version. The rotation printed that all values were dropped, and the quota stayed.

## Cause

It revoked only the versions up to the new floor, 2⁴³.

## Fix

The floor rises by that step above the highest plausible version that the agent holds.

## Test

`drop_parameters_drops_a_version_far_above_the_floor` in `crates/nexmoor/tests/agent/order_history.rs`.

## Remaining

The tester's run named no agent, and still fails: the command then cannot know the version, and only warns. `known_issue_drop_parameters_without_an_agent_keeps_a_version_far_above_the_floor` shows it.
An order of `operator.key` above 2⁶² also stays until that key is rotated. A full fix would sign the floor with each order, which changes what clients sign.

## Cost

None.
