# Jacobi gave up after one attempt

The audit met it, and a model tester traced it: with a period of 30 s and heads near 0, the stage ended as `not_converged` 2 s after the inputs.

## Cause

The first attempt aims at the smallest head that the planner expects, so it fails if pumping moves a head near 0. Then two things went wrong. The schedule charged and reserved two phases for each attempt, although Jacobi takes one, which left no time for a second. And an error of over 30 times the target counted as corruption, so honest rows moved and lost their progress. A regression test showed the second cause.

## Fix

A first coupled attempt that converged is charged one phase. Charging every attempt only one left too little time for `direct` beside a replaying relay, as an existing test showed. Hosts count as corrupt after a first check only if the error is too large for the largest element as well. If the time still runs out, the round turns to `direct`.

## Test

`crates/nexmoor-processors/tests/linear/small_values.rs`: `jacobi_gets_a_second_attempt_in_a_short_period`, and `a_small_head_is_within_its_relative_bound`, which ended in `direct` while the rows moved.

## Rejected and remaining

Charging the elapsed time is not possible, since every committee member must compute the same next query. So the charges are estimates: beside relays that replay messages, `per_device_jacobi::tolerates_a_short_replay` misses a cycle of 90 s on 2 of the 8 further seeds that we ran, without a wrong value. We did not run those seeds before the change.

## Cost

A host whose bias is below 30 times the tolerance of the largest element moves one attempt later.
