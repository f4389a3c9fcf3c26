# The period of a plan that was never submitted took effect

Found by a model tester on running agents. `period = 4s` was planned, and corrected to `20s` 25 s later. The mesh ran 4 s cycles for those 25 s, each with the whole quota.

## Cause

A plan keeps the previous plan's segments up to its own change. The agent compared the schedules only at the submission and at the switch, both before that segment.

## Fix

If a client's manifest has a new last segment, the cycle before it must be the running mesh's, and may be extended by less than the new period. Otherwise the reply is `late_schedule`, which names the `--running-version` to plan with.

## Rejected

Letting `plan` drop segments that have not started. It cannot know whether the mesh runs them, and would shorten the time in which the mesh must switch.

## Test

`crates/nexmoor/tests/agent/lineage.rs`: `the_period_of_an_unsubmitted_plan_does_not_take_effect`.

## Cost

A corrected period may take a third `plan`.
