# A recovery revived a removed parameter

Found by reading the fix for [an unsubmitted removal](unsubmitted_plan_revokes_cap.md), and then reproduced in the simulator. A limit of 10 was set, removed and added again while one device was off.
That device returned after 7 of 9 disks were lost, and the epoch started with 10 in place of the default.

## Cause

The device still held the revoked order and flooded it. Every device without a current round accepted it, and a recovery took any stored order.

## Fix

A device accepts a revoked order only if its decision holds it, and drops the others with the first decision that it gets of a log. A recovery takes a revoked order only from the reports of the latest log that any reporter knows.

## Test

`an_epoch_does_not_revive_a_removed_parameter_that_one_device_holds`, which got 10 without the fix.

## Remaining

If every remaining device has missed the removal, the epoch starts with the former value, as with [any order that they have missed](K-A13.md). A corrupt reporter can replay the removed order.

## Cost

See [the quota of a rotation](replace_loses_rotated_quota.md), which shares the mechanism.
