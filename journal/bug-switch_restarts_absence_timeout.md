# A switch restarts the absence timeout (open)

Found by a model tester on running agents. With `input_replicas = 0`, a dead device that the timeout had suspended was `missing` again after a rotation, for another whole timeout.

## Cause

A checkpoint lacks `missing_since`, so the succession starts without it.

## Test

`known_issue_a_switch_restarts_the_absence_timeout` in `crates/nexmoor-testbed/tests/simulation/fleet/changes.rs`.

## Why it is open

No fix was tried. The field would have to enter the checkpoint, whose hash the reports must agree on. A member that switched under release 0.3.0 has stored its checkpoint without it, so that needs a rule for mixed disks. The effect is a wait, not a wrong answer.
