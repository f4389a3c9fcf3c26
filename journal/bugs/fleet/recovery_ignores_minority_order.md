# A recovery ignored an order that a minority of its devices held

Found by a model tester on running agents. Its script was lost, so this case was found again by reading. A quota of 2 was acknowledged after `rotate-key`, while two devices were off. Six of nine devices were lost before the switch, and the epoch started with the superseded 15, although the third remaining device had given the 200.

## Cause

A former key's order [needed half of the reporters](replace_loses_rotated_quota.md), against a thief. That holds for an honest order only in a log whose succession has fixed the value, and not in one that still took that key's orders.

## Fix

The manifest names the version that revoked each former key. One reporter suffices while no reporter knows a decision of that version or a later one.
A device also keeps a former key's undecided orders until the succession, since a round may have decided one just before the switch. Reports say which orders are decided, so that those still win a tie.

## Test

`an_epoch_keeps_a_quota_of_a_former_key_that_one_of_three_devices_holds` in `crates/nexmoor/tests/agent/order_recovery.rs`, which got 15 on agent processes without the fix, and the random histories of `crates/nexmoor-testbed/tests/simulation/fleet/order_histories.rs`. A first form with three of six devices passed without the fix.

## Cost

A corrupt reporter with a stolen key can choose a value of a recovery in which no reporter has seen that key's rotation take effect. A former key takes up to five more bytes in the manifest, and a reported order one.
