# A version far above the floor escaped a revocation

Found by a model while it fixed [the return of a superseded quota](superseded_quota_returns.md). A program used Unix microseconds as versions, and a plan removed the parameter or refused its value. A device that had been off brought back an earlier value.

## Cause

A manifest revokes the versions up to its floor, which rises by 2⁴³. The planner runs offline, and knows no version in force.

## Fix

A device also revokes an order by the manifest under which it stored it. While it holds a version above the next floor, its state records the present floor. If a later manifest has revoked that parameter above the recorded floor, the device moves the order to a separate list.
No round and no neighbor gets an order of that list, but the reports of a succession do. The first decision of the new log drops it, or restores it if its value is in force. A client that waits for it is answered likewise.

## Tests

`a_narrowing_revokes_a_version_far_above_the_floor` was an expected failure. `a_removal_revokes_a_version_far_above_the_floor`, on agent processes, failed without the fix. The random histories of orders now also run with timestamps as versions.

## Rejected

Refusing such versions would break programs that follow the manual of 0.3.0. Revoking every version far above the floor as well would leave a decided value that stays in force without a valid successor.

## What stays open

The signature covers the name, the version and the value. So these histories give an agent the same bytes:

| history | required outcome |
| --- | --- |
| After the switch, the operator signs the value 5 with the version 2⁵⁰. | It takes effect. |
| The operator signed that before the switch, and a corrupt device or a client replays it. | It does not. |

`known_issue_a_replayed_order_with_a_version_far_above_the_floor_returns_after_a_narrowing` shows the second. Where the log has lost the version, as after a recovery, only a signature over the floor tells them apart, and that changes what clients sign.

An epoch revokes nothing, so that a lost device brings back an acknowledged order. One with such a version [still outranks](quota_reverts_after_epoch.md) an order that a client has numbered in the epoch
(`known_issue_a_lost_order_with_a_version_far_above_the_floor_outranks_one_of_the_epoch`). The survivors get the same bytes whether the program signed that order before the epoch, or afterwards for the returning device, when it must take effect.
Only that device knows. Dropping the order there would lose an acknowledged one that nothing has followed (`an_order_that_only_lost_devices_hold_returns_with_them`).
It would have to learn in which epoch the value in force was set, which no decision states. We did not build that.

## Cost

A state with such an order has a trailing field, which earlier builds of 0.4.0 take for damage. Other states keep their encoding. A state of an earlier release gets the field at its first start, so it is not covered if that start is already under the revoking manifest.

Closed by [compare-and-swap](../../decisions/operator-commands.md): clients no longer choose versions, and a narrowing changes the version.
