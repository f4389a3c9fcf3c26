# An iteration used up the airtime of the rounds

A model tester ran an `admm` stage that does not converge. Devices reported `airtime_exhausted`, and an independent `mean` had not settled 50 s after new inputs.

## Cause

A unit published in every hop time, and its values could empty the airtime budget as far as the rounds' own messages could. Near that limit the rounds' repetitions kept the budget empty.

## Fix

An iteration ends once one of its hosts has used 540 s of the budget's 900 s of refill time; rounds may use 810 s. The host commits as stopped and publishes a marker, on which its peers do the same. The current attempt is checked, and is the last. Under `jacobi` the round then turns to `direct`. A host of `block_jacobi` stops publishing and commits at once in each remaining attempt.

## Test

`crates/nexmoor/tests/iterations/workflows.rs`: `an_iteration_that_does_not_converge_leaves_airtime_for_the_rounds`. Without the fix, the mean was still `newer_input` 31 s into the second cycle.

## Failed attempts

Each of these left the test failing, at a duty cycle of 5%:

1. A unit waited for its budget. Its neighbors kept sending, and its budget still ran out.
2. The neighbors also backed off, and attempts grew longer. But the peers of a silent unit committed as stalled, polled for the outcome and moved the unit, which cost more than the budget earned.
3. A unit slowed down gradually. Once its interval reached the stall timeout, the same happened.

The marker was first one bit, which corrupt firmware in an existing test set by chance, and so ended the iteration.

## Cost

With the default duty cycle, an iteration ends after a burst of 108 s of airtime beyond the refill, where it could use 162 s and then crawl. A device that sends the marker on purpose ends the stage as partial, as it could before by committing an error; under `jacobi` it forces `direct`.

## Remaining

A relay that hosts no unit cannot stop an iteration, which matters only for `block_jacobi`, whose attempts are few. A custom `Iteration` must implement `stop_iterating`.
