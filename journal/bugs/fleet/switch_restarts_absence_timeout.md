# A switch restarted the absence timeout

Found by a model tester on running agents. With `input_replicas = 0`, a dead device that the timeout had suspended was `missing` again after a rotation, for another whole timeout.

## Cause

A checkpoint lacks `missing_since`, so the succession started without it.

## Fix

A council member keeps its latest ballot across the switch, and reports from it how long each device had been missing. The succession takes those durations if their reporters alone would vouch for the checkpoint, so a corrupt member cannot have a device suspended early.
The first round turns them into times again, so the time without rounds does not count.

## Test

`a_switch_does_not_restart_the_absence_timeout`, which was an expected failure.

## Rejected and remaining

In the checkpoint, the field would change a hash that the reports must agree on, and a member that switched under release 0.3.0 has stored its checkpoint without it.
The timeout still restarts in a recovery, and if the switch interrupts a round so that too few members hold the selected checkpoint as their latest.

## Cost

One byte in each report, and the list of missing devices if there are any. No stored format changes.
