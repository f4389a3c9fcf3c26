# The allocation ignored a small tolerance

A model tester set `tolerance` to 1e-11 with caps. Shares stayed `not_converged`, and every head waited for them.

## Cause

The searches ended at a constant error.

## Fix

Their [targets](small_element_error.md) are proportional to the tolerance. It applies to [new plans](small_head_rounded.md#earlier-manifests).

## Test

`crates/nexmoor-processors/tests/reducers/accuracy.rs`: `shares_meet_a_small_tolerance`, for all three searches.

## Cost

A further phase under a small tolerance.
