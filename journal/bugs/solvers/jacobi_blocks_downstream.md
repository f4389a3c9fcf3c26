# A stage that reads a Jacobi solve never settled

A model tester's `variance` of the heads stayed `not_converged` in every round under Jacobi, and settled under `direct`.

## Cause

Both Jacobi methods stopped at the tolerance, even if another stage amplifies their error.

## Fix

They aim at 1e-4 times the tolerance if another stage reads them, as other iterations do, and turn to `direct` if they miss that. The planner predicts their time for that target. It applies to [new plans](small_head_rounded.md#earlier-manifests).

## Test

`crates/nexmoor/tests/iterations/workflows.rs`: `a_stage_that_reads_a_jacobi_solve_settles`, for both methods.

## Cost

Such a solve reduces its error by a further factor of 10,000.
