# Jacobi ended as not converged at the smallest values

The audit found it, with a period of 30 s and a solution that changes sign.

## Cause

See [the single attempt](jacobi_single_attempt.md).

## Fix

As there. We did not rerun the audit's seed.

## Test

As there.

## Cost

As there.
