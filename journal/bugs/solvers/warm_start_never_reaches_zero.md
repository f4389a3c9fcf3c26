# A regression never settled on zero

A model tester ran the solar farm's workflow past sunset. With every output at 0, `admm` never settled again.

## Cause

An answer of all zeros has a relative bound only if it is exactly 0. From the previous round's value, the iteration only approaches that.

## Fix

With `Scope::Common`, a first check whose bound does not exclude 0 is followed by a check of the zero vector.

## Test

`crates/nexmoor/tests/iterations/workflows.rs`: `a_regression_settles_on_zero_after_a_round_with_other_readings`, for `admm` and `gradient_tracking`.

## Rejected and remaining

Restarting cold within a round fails, since the neighbors' messages still carry the old value. A custom `Scope::PerDevice` processor that uses `previous_value` must reach 0 itself, as that field's documentation says. The Jacobi methods turn to `direct`.

## Cost

One more phase in a round whose first check has a bound above the value.
