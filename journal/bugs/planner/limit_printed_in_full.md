# An error printed a limit of 309 digits

## Cause

A column without an upper limit passed `f64::MAX`, which the message for a negative `allotment_m3`, `used_m3` or `head_tolerance_m` printed in full.

## Fix

The message names only the lower limit.

## Test

`crates/nexmoor-plan/tests/planner/caps.rs`: `a_bad_allotment_is_named`.
