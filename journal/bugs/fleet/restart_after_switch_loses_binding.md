# A restart after a switch lost the binding answer (open for a device that never had it)

A model recorded it as a limit of [fleet changes](../../decisions/fleet-changes.md). An agent that restarted after a switch, in the cycle whose binding round preceded it, had no binding answer for the rest of that cycle.

## Cause

The answers of the former manifest were only in memory. A restarted device fetches the binding outcome from its site, and no site serves a round of another manifest.

## Fix

A device appends its binding answers to the archive's log whenever their labels change, with its offer. A later boot serves them if they belong to a former manifest and to the current cycle, once an outcome has confirmed that boot and shows no later binding round.
A restart under the same manifest still fetches the round.

## Tests

`a_restart_after_a_switch_keeps_the_binding_answer_of_that_cycle` was an expected failure. `a_restart_after_a_switch_keeps_the_binding_answer`, on agent processes, failed without the fix.
`a_device_that_is_off_during_a_switch_keeps_its_binding_answer_for_that_cycle_only` restarts before the device's own switch.

## What stays open

A device that has missed the binding round, or lost its disk, cannot fetch it after the switch: `known_issue_a_device_that_misses_a_binding_round_and_a_switch_cannot_fetch_that_round`. The former sites would have to go on certifying outcomes under their manifest, which was not tried.

## Cost

The log grows by each version of the answers, with their lists of devices. Earlier builds skip those entries. No answer waits for that write, so a crash just after the round can still lose it.
