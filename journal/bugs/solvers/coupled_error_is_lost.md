# The error of a coupled processor was lost

A model tester's `Scope::Coupled` processor failed in `update`. The answer was `not_converged`, without the message.

## Cause

The check never read the error in a commit.

## Fix

The zones pass up the first error, and the unit moves as before. The stage ends as `processor_error` with the message once the unit has failed after two moves, or the attempts end. Under `jacobi`, the round then turns to `direct`.

## Test

`crates/nexmoor/tests/iterations/custom_stages.rs`: `the_error_of_a_coupled_processor_reaches_the_answer`.

## Rejected and remaining

Reporting the first error at once would let one corrupt host end the stage.

## Cost

One byte in each zone's payload.
