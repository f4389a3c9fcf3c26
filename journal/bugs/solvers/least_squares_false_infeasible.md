# Least squares called independent features dependent

A model tester fitted 32 correlated features with a condition number of 2e3, and got `infeasible`.

## Cause

Elimination on balls multiplies the radii at each pivot, until a pivot contains 0.

## Fix

The midpoints are inverted, and the residual `I - X A` proves both the rank and the error bound, in a norm that scales each feature. Elimination on balls runs only if that proof fails, and names the dependent column. It applies to [new plans](small_head_rounded.md#earlier-manifests).

## Test

`crates/nexmoor-processors/tests/reducers/accuracy.rs`: `least_squares_solves_32_correlated_features`.

## Cost

One more matrix product at the root members.
