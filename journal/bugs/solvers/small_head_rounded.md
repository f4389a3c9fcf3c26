# A small head was rounded beyond the tolerance

A model tester read a settled head of 1.23382e-5 m for an exact 1.2345678e-5 m, beside heads of 50 m: a relative error of 6e-4 under an `error_bound` of 3e-7.

## Cause

Every error was measured against at least 0.001 of the largest element. Three steps spent that allowance although they had the digits: the encoding of a cell's answers, the 5 or 6 bytes of a value between regions, and the stopping rules of both Jacobi methods.

## Fix

The floor excuses only rounding. `error_bound` is the true relative bound whenever that is within the tolerance.

- A cell's answers are rounded relative to the smallest of them.
- `value_bytes` defaults to 8, since the root cannot see the smallest value. If a workflow sets fewer, `direct` gets no floor.
- The Jacobi methods pass their check only if the smallest element is within the tolerance, or is too small for any check and the error is within 1e-12 of the largest. Otherwise the round turns to `direct`.

### Why the floor cannot go entirely

A head is a sum of terms of both signs. The right-hand side `recharge - share` is already rounded, by 1e-16 of its size, and an upstream share is known only within a bound. So the computed head has an absolute error above 0, while the exact head can be 0 or arbitrarily close to it. No precision gives that a relative bound, short of exact rational arithmetic through every stage. The choice is to keep such a device partial for ever, and every stage that reads it, or to settle it with an absolute bound. We settle it, and [the API's page](../../../docs/reference/api.md#error-bounds) says for which elements.

### Earlier manifests

A ledger recomputes recorded rounds bit for bit. So each change of a computed value or a label depends on `Policy::numerics_version`, a field of manifest format 4 that is 0 in earlier manifests. The solver plan's format is unchanged. An old mesh gets the corrections with its next plan.

## Test

`crates/nexmoor-processors/tests/linear/small_values.rs`: `a_small_head_is_within_its_relative_bound` and `a_head_that_cancels_to_zero_settles_within_the_rounding_error`, for all three methods.

## Rejected and remaining

With the longer values, an existing test of a corrupt `block_jacobi` host ended in `direct`. We first blamed the lower floor. The cause was that honest hosts clamped garbage to the largest valid magnitude, quantization rounded that up, and their commits counted as silence. They now clamp to half of it.

An answer does not say whether the floor was used.

## Cost

`direct` sends 8 bytes for each value between regions, where it sent 5, 6 or 8. In one simulated cycle of `calm` at 1,000 devices, the slowest head took 12.6 s with 8 bytes and 12.1 s with 5; we did not measure 4,000 devices. A cell with a small head sends up to 8 bytes for each answer. `block_jacobi` sends values 1 or 2 bytes longer. If the solution may change sign, both Jacobi methods reduce their error by a further factor of 1,000.
