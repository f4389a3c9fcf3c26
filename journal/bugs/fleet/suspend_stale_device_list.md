# `suspend` at a returning agent resumed an added device

Found by a model tester on running agents. V-3 was off while a fleet change added V-8, which was then suspended. `suspend V-5` at V-3, just after its start, signed a list without V-8.

## Cause

The command read the devices before it waited for the agent to catch up, and dropped every name that this older list lacked, as if retired.

## Fix

It reads the devices after the wait, and drops a name only if the manifest has not changed since.

## Test

`crates/nexmoor/tests/agent/order_history.rs`: `an_agent_that_missed_a_fleet_change_does_not_resume_an_added_device`, which lost device 6 from the list with the earlier command.

## Cost

None.
