# A cap reverted when a device returned

Found by a model tester on the release binary of 4e73ac9. A cap was set twice, lifted, added again and set to 1. A device that had been off throughout brought back the old value 5.

## Cause

The running devices forgot the version with the parameter, so the client signed version 1 again.

## Fix

Removing a parameter raises the [floor](quota_reverts_after_epoch.md), and revokes that parameter's orders below it. So the old cap returns neither over a new value nor over the new default.
A decided value needs no valid order, so it survives a removal that was planned and undone before it ran.

## Test

`crates/nexmoor/tests/agent/order_history.rs`: `the_orders_of_a_removed_parameter_do_not_return_with_a_device`, which settled on 5 without the fix.

## Cost

The manifest keeps the name of each removed parameter, until `--drop-parameters`.
