# An unsubmitted epoch turned the next one into a recovery

Found by a model tester on running agents. An epoch that lost 5 of 12 devices was never submitted, and a later one lost 5 others. Those were `missing`, although 7 intact members held the checkpoint.

## Cause

It is a regression of [`formerly_lost`](second_epoch_reverts_inputs.md), which the planner also records for an epoch that never ran. Each report left those devices out of its councils, and the 2 that remained could prove nothing.

## Fix

Reports name the whole council, and the selection decides who counts. Had the first epoch run, its succession would have taken the reports of a whole quorum, which M1 covers, or of every member that it had not lost.
So the formerly lost members count if all others report, none of those knows a later log, and two of them are intact. One alone could be corrupt or on an old disk.

## Tests

`an_unsubmitted_epoch_does_not_discard_the_checkpoint_of_its_lost_devices`, and the unit test `formerly_lost_members_count_only_with_all_other_members_and_two_intact_ones`.
On 12 running agents with epochs that lose 6 and 4, those 4 were `missing` without the fix, and all 12 inputs count with it.

A first version counted the formerly lost members as supporters even where the others alone set the overlap. One more corrupt device could then have forged a checkpoint.

## What stays open

If the two epochs together lose all members, no disk shows whether the first ran.

| history | required outcome |
| --- | --- |
| The first epoch loses devices 0 to 6, and is never submitted. The second loses the others. | Devices 0 to 6 settle on their checkpoint. |
| The first runs on the others while 0 to 6 are off, and acknowledges inputs. | [They must not](alternating_epochs_revert_inputs.md). |

Their disks and the manifest are the same in both. With one further member, they are the same if its disk is rolled back.
`known_issue_an_unsubmitted_epoch_that_lost_every_remaining_member_makes_silent_devices_missing` shows the first history.

No further evidence on those disks separates the two. A decision of the old log after the first epoch's planning shows only that the epoch had not run by then, and it may be submitted at any later time.
Nor does an uptime without a gap, since the lost devices may have been cut off instead of stopped. The plan directory is the same in both histories too: `update-manifest` may have run from a copy. Only the operator knows, and says so by undoing the plan.

## Cost

No format changes. A recovery also waits for the formerly lost council members, unless they are declared lost again.
