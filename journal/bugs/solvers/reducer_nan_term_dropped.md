# A reducer's NaN term was dropped

A model tester's `map` returned NaN for one device, and its `merge` used `f64::max`. The stage settled without that device, with an `error_bound` of 0.

## Cause

Terms were validated only after merging.

## Fix

Each output of `map` is validated, in a phase and in a pre-aggregation. It applies to [new plans](small_head_rounded.md#earlier-manifests).

## Test

`crates/nexmoor/tests/iterations/custom_stages.rs`: `a_nan_term_of_a_reducer_is_a_processor_error`.

## Cost

In a phase, each term is encoded once more. We did not measure it.
