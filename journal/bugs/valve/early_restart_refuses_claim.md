# An agent that restarted during an outage refused its next claim

A model tester restarted an agent while its radio was down (`early_restart_refuses_claim`). The radio returned two cycles later, after the binding round, and the claim got `claim_history_unknown`.

## Cause

A boot vouched only for the rounds from its confirmation on, although no other boot can have run in a cycle that began after its start.

## Fix

A boot that has run since before the cycle, by the monotonic clock, opens that cycle at its confirmation. An empty disk does not, since that rule rests on the cycle's start, and so on a clock.

## Test

`a_boot_that_has_run_since_before_its_cycle_gets_it_although_an_outage_has_delayed_its_confirmation` in the simulator. The script passes with and without its trigger.

## Cost

None. An agent that starts after the binding round, on a disk from an earlier cycle, still refuses (K32): it cannot tell that disk from a restored one.
