# A recovery lost a quota that was set during a rotation

Found by a model tester on running agents. A quota was acknowledged between `rotate-key` and `update-manifest`, and survived the switch. After 3 of 4 devices were replaced it was unset, although the remaining device had shown it.

## Cause

The former key signed the order after the rotation had listed the retained signatures, so [only the checkpoint carried the value](rotation_loses_retained.md). Replacing a quorum of the council starts a recovery, which has no checkpoint and took only valid orders.

## Fix

The manifest lists the last 16 revoked keys. A device keeps a decided order of such a key while its log holds exactly that value, and no round takes one. A neighbor accepts it only if its own decision holds it, so a thief cannot spread another.
Each report lists these orders. A recovery takes one that has the former key's signature and that half of the reporters of the latest log list. The next `rotate-key` retains its signature, which makes it valid again.

## Test

`replacing_a_quorum_keeps_a_quota_that_was_set_during_a_rotation` on agent processes, which was an expected failure. In the simulator, `an_epoch_keeps_a_parameter_that_only_a_former_key_has_signed` got the default without the fix,
and `a_corrupt_device_with_a_former_key_does_not_choose_the_parameter_of_an_epoch` floods and reports a forged order.

## Rejected and remaining

- Taking the unsigned value from a report would let one corrupt device choose the quota.
- `update-manifest --wait` could sign such values again, but that misses every other way to submit a manifest.
- Flooding these orders like valid ones would let a thief's high versions evict the valid ones of the same parameter.

A corrupt device that also holds a stolen former key can choose the value of a recovery if it is half of those reporters, or claims a later log than they know. Such a claim alone makes the recovery lose the value, as before.
An order that only devices outside the committees hold is not reported. A mesh that switched under an earlier release has deleted the order already.

## Cost

32 bytes in the manifest for each revoked key, in an extension that takes no byte while it is empty. Reports and successions are two bytes longer, and carry each such order once.

Closed by [compare-and-swap](../../decisions/operator-commands.md): values exist only in decisions, so no round or recovery reads a signature of a former key.
