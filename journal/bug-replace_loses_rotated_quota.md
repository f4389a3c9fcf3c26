# Open: a recovery loses a quota that was set during a rotation

Found by a model tester on running agents. A quota was acknowledged between `rotate-key` and `update-manifest`, and survived the switch. After 3 of 4 devices were replaced it was unset, although the remaining device had shown it.

## Cause

The former key signed the order after the rotation had listed the retained signatures, so [only the checkpoint carries the value](bug-rotation_loses_retained.md). Replacing a quorum of the council starts a recovery, which has no checkpoint and takes only valid orders.

## Why it is open

No fix was built, for lack of time. Two were considered:

- Taking the value from a remaining device's report would let one corrupt device choose the quota. The former key's signature proves nothing, since that key may be stolen.
- `update-manifest --wait` could sign each decided value that has lost its signature again, with the same version and the new key. It must first verify the former signature, or a corrupt agent obtains a signature for any value. It would not cover an update without `--wait`. This is the fix to try.

Setting the value again after the switch gives it a valid order.

## Test

`crates/nexmoor/tests/agent/order_recovery.rs`: `known_issue_replacing_a_quorum_loses_a_quota_that_was_set_during_a_rotation`, an expected failure.
