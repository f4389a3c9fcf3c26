# The error bound had a floor

The manual admitted it for `linear_solve`, and a model tester showed its effect.

## Cause

A floor of 0.001 of the largest element.

## Fix

See [the solver](../solvers/small_head_rounded.md) and [the other stages](../solvers/small_element_error.md). The floor remains for an element within rounding of 0, where the first entry shows that no relative bound exists.

## Test

Those of both entries.

## Cost

As listed there.
