# A second epoch resumed the log from before the first

Found by a model tester on 48 running agents. An epoch declared 11 of 16 council members lost. After another outage, a second epoch named only the newly lost devices, and the 11 returned.
The mesh settled on a silent device's input from before the first epoch, although it had acknowledged a later one.

## Cause

The 11 had skipped the first epoch, so they were an intact quorum of the first council, and proved its last checkpoint. M1 assumes that a quorum of a council has reported before its log is continued. An epoch lowers that quorum by its lost devices, and the next epoch forgot them.

## Fix

The manifest keeps each device that is no longer lost, with the version of the epoch that lost it. In the logs before that epoch it is no member of any council, and its tables refute no input. It counts fully once it holds a later decision.

## Test

`a_second_epoch_does_not_resume_the_log_from_before_the_first`, which settled on 8 for 38 without the fix.

## Rejected

Refusing the checkpoint once a report knows a later epoch. The proposer selects as soon as some reports suffice, so the returned devices could answer first.

## Cost

A few bytes in the manifest for each such device. The planner cannot know whether the first epoch ran. That caused [a regression](unsubmitted_epoch_discards_checkpoint.md).

## Rotations

A rotation from a backup forgot such devices too. It now adds those that the running manifest has lost or retired. `a_rotation_from_a_backup_remembers_the_lost_and_retired_devices_of_the_running_manifest` checks the manifest.
On 10 running agents, 7 retired devices that were started under such a rotation settled on the inputs from before their retirement. With the fix they wait for the other 3, and then count the later input.
