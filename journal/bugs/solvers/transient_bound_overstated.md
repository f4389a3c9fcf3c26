# The bound of transient heads claimed to cover earlier steps

## Cause

`error_bound` adds a tenth of `tolerance`, and the guide called that an allowance for the errors of all earlier steps.

A step damps an old error by `s / (s + l)`, for the storage `s` and the leakage `l` of a row. That is almost 1 for a five-minute step, so the errors can add up for thousands of steps. The allowance covers 100 in the worst case.

## Fix

The guide defines the bound for one step from the stored heads, where it is proven. [Stored state](../../../docs/internals/state.md#accumulated-error) derives the accumulated error. No value has changed, so there is no test.

A bound for the whole run was rejected: it grows with the number of steps, so every answer would eventually be partial.
