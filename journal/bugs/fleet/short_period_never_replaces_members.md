# With a period of 5 s, dead members were never replaced

A model tester found it on 36 agents. Each scheduled round restarted the probe before its second timeout.

## Fix

Unanswered probes are counted for each device, across rounds and cycles (`pipeline/root/prober.rs`). A new probe waits until the current one has timed out once. The rest is [the new repair](../rounds/dead_devices_elected.md).

## Test

`resilience::committees::repair::members_are_replaced_under_a_period_of_a_few_seconds`. A first version, with a period of 2 s, failed without the fix; the present one has the tester's settings.
It then exposed the same mistake in the collecting leader: each cycle replaced an open roll call and restarted its poll, so a roll call that awaited a dead device never closed. The tester's script passes with and without its trigger.

## Cost

None beyond that of the new repair.
