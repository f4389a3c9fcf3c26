# An epoch can start with an older order

The manual or the journal already admitted it. If the devices that remain after the loss of a council's quorum were all off or cut off when a parameter or a list was acknowledged, the epoch starts with the one before it. A model tester reproduced it.

## Cause

No remaining disk holds the order or its decision.

## Fix

None is possible for the start of the epoch. Take two histories in which devices 0 to 2 hold the limit 10 and are then off, and devices 3 to 8 are lost afterwards. In one, nothing was set meanwhile, and 10 must stay in force. In the other, 15 was acknowledged. Devices 0 to 2 have the same disks and get the same messages in both.

What can be kept is kept. The order takes effect again when a device that holds it returns, unless the operator has set [a later one](quota_reverts_after_epoch.md). Of two orders of one version, the epoch takes the one that some device has seen decided.

## Test

`crates/nexmoor-testbed/tests/simulation/fleet/orders.rs`: `known_issue_an_epoch_lacks_an_order_that_only_lost_devices_hold` is expected to fail. `an_order_that_only_lost_devices_hold_returns_with_them` and `an_epoch_prefers_the_decided_one_of_two_orders_of_one_version` show the rest.

## Rejected and remaining

Leaving every parameter unset after such an epoch is not built. It would drop the acknowledged value of the first history, and a cap would fall back to its default without notice.
Two losses beside it could be fixed: [a value that only a former key has signed](replace_loses_rotated_quota.md), and [a removal that one remaining device has missed](recovery_revives_removed_parameter.md).

## Cost

None.

Closed by [compare-and-swap](../../decisions/operator-commands.md): after an epoch every value is unknown, and answers are partial until the operator signs it again.
