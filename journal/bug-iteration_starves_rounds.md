# An iteration used up the airtime of the rounds

A model tester ran an `admm` stage that does not converge. Devices reported `airtime_exhausted`, and an independent `mean` had not settled 50 s after new inputs.

## Cause

A unit published in every hop time, and its values could empty the airtime budget as far as the rounds' own messages could.

## Fix

A unit's updates wait while its device has used 400 s of the budget's 900 s of refill time. Redundant copies and background data stop at 450 s, and rounds at 810 s. The first update of a phase does not wait, so that the unit has a value to commit.

## Test

`crates/nexmoor/tests/iterations/workflows.rs`: `an_iteration_that_does_not_converge_leaves_airtime_for_the_rounds`. Without the fix, the mean was still `newer_input` 31 s into the second cycle.

## Rejected and remaining

A link class for iterates would also cover relays, but queued values would hold the lanes and delay commits. So a relay's budget is protected only from its own unit: values that are routed through it, as between distant rows of `jacobi`, still count as ordinary traffic.

## Cost

With the default duty cycle, an iteration can use 80 s of airtime in one burst instead of 162 s. Its sustained share is the same.
