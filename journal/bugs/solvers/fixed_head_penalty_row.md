# A penalty row kept every head partial

A model tester wrote one fixed head as a diagonal entry of 1e10. Every head was `not_converged` under `direct`.

## Cause

The rounding of that row's right-hand side was multiplied by the gain of the unscaled rows.

## Fix

The zones also pass up the error of the row-scaled right-hand side, and the bound is the smaller of the two. It applies to [new plans](small_head_rounded.md#earlier-manifests).

## Test

`crates/nexmoor-processors/tests/linear/small_values.rs`: `a_fixed_head_with_a_penalty_row_settles`.

## Cost

Two bytes in each zone's payload.
