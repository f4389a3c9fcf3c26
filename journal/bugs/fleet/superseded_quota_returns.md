# A superseded quota returned after its range was narrowed

Found by a model tester on running agents. A device went off with the quota 5, and 15 was acknowledged. A plan set the maximum 10 and the default 1. When the device returned, 5 took effect.

## Cause

The succession dropped the value with its version, and the manifest revoked no order.

## Fix

Narrowing a parameter revokes its orders, as removing it does. A decided value within the new limits stays in force through the checkpoint.
A device keeps an order outside the limits until the succession and reports it, so a recovery knows that it has superseded the others.

## Test

`a_superseded_quota_does_not_return_after_its_range_is_narrowed` in `crates/nexmoor/tests/agent/order_recovery.rs`, which got 5 on agent processes without the fix, and the random histories of `crates/nexmoor-testbed/tests/simulation/fleet/order_histories.rs`.

## Rejected and remaining

Keeping the refused value's version in the log needs no revocation, but an epoch loses it.
The revocation ends at the new floor, so [a higher version](high_version_escapes_revocation.md) needed a further rule.
The first fix dropped a decided value outside the limits before it had met the undecided orders, so a recovery took a superseded one in 3 of about 580 random histories. `an_epoch_that_narrows_a_parameter_takes_no_superseded_order` has that case.

## Cost

An order of that parameter that is still undecided at the switch gets a 409. A lost device no longer brings back one that an epoch [has missed](K-A13.md).
