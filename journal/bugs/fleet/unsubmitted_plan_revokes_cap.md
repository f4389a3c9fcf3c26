# A plan that was never submitted cost an acknowledged cap

Found by a model tester on running agents. It is a regression of [the fix for a reverting cap](cap_reverts.md). A plan without a cap was written, never submitted, and corrected. After the loss of 7 of 10 disks, an epoch started with the default of 9, although three intact devices had shown the acknowledged cap of 1.

## Cause

The planner cannot know whether a manifest has run, so the corrected one revoked the cap's orders, and every device deleted them. The checkpoint kept the value in force, but a recovery has no checkpoint and takes only signed orders.

## Fix

The log now decides whether a removal has taken effect. A device stores and spreads an order that only a removal has revoked, until it sees a round that does not hold exactly that order. No round, and no succession with a checkpoint, takes such an order, and clients cannot submit it. A recovery takes it.
The orders that `--drop-parameters` revokes are still deleted at the switch.

## Test

`crates/nexmoor/tests/agent/order_recovery.rs`: `a_cap_survives_an_unsubmitted_removal_and_a_new_epoch`, which settled on 9 without the fix. The simulation `an_epoch_keeps_a_parameter_that_an_unsubmitted_plan_has_removed` was an expected failure. The tester's script now gets 1, with and without its trigger.

## Rejected and remaining

Taking unsigned values from the reports would let one corrupt device choose the quota of a recovery.
This version let a recovery [take a cap whose removal did run](recovery_revives_removed_parameter.md). Such an order now travels in the reports.

## Cost

No format changes. Devices keep one more order for each such parameter.
