# The direct solver: one sweep, short values, and a bound that holds near zero

> The round protocol under these measurements (census, witnesses, replicas) is deleted code, succeeded by [one-log.md](one-log.md). The choice still holds.

## Problem

On `steady` the planner bounds point Jacobi's spectral radius at 0.99965, and no iteration settles within a cycle. A
direct solve fits in one sweep, which leaves two costs. Every byte of a top-level vector crosses about 60 hops. And the
bound must reach 1e-6 of each device's own value, which is 1e-9 of the largest value wherever the solution crosses zero.

## Decisions

**Separators are minimum vertex covers.** A row's right-hand side can only travel up the tree, so a row is eliminated in
its cell or an ancestor. That rules out shifting a separator sideways, and leaves the cover of the cut couplings, found
by König's theorem one child at a time. The top separator at 4,000 rows has 20 to 23 rows on `valley` and 138 on
`steady`, and 337 on a generated `steady` of 40,000.

**Agents factor the matrix themselves**, so the manifest holds only the matrix and about twenty numbers. Building the
stage and factoring took, for one device:

| matrix | time | kept | peak |
| --- | --- | --- | --- |
| `valley`, 4,000 | 11 ms | 0.18 MB | 0.46 MB |
| `steady`, 4,000 | 16 to 21 ms | 0.5 to 0.6 MB | 1.0 MB |
| `steady`, 40,000 | 0.25 s | 4.0 MB | 6.9 MB |

**The sweep carries the whole right-hand side.** Solving for the constant part apart would let an absent zone contribute
zero, but on `steady` the two parts nearly cancel, and each part's error would count against their small sum. Instead
a parent reduces an absent child itself, with no varying part.

**Details hold right-hand sides, not solutions, and are quantized before use.** Every quantization error is then exactly
a perturbation of b, and one norm of `|inverse(A)| v` per level bounds them all.

| scenario | quantization term with 5 bytes | limit for a value of 0 |
| --- | --- | --- |
| `valley`, 1,000 | 2.9e-9 | 5.5e-8 |
| `steady`, 1,000 | 1.2e-8 | 8.6e-8 |
| `steady`, 4,000 | 1.2e-8 | 8.2e-8 |

Four bytes would be 256 times that. They would do while no head is near zero, but the root cannot see the smallest value.
Five bytes instead of 8 shorten the predicted sweep on `steady` at 4,000 from 10.4 s to 9.0 s; that pair was not
simulated. If the width proves too short, the root repeats the sweep with 8 bytes, so the planner's guess never
decides a label.

**Nothing is quantized within a region.** The region's witnesses compute those vectors themselves, so they travel only
after a fault. On `steady` their quantization nearly used up the tolerance. Every row is quantized in its cell, so that
level has a large gain, and the bound counts the worst level once for each level. As shares
of the error that a value of 0 may have:

| `steady` | quantization, 5 bytes everywhere | 8 bytes within regions | rounding |
| --- | --- | --- | --- |
| 1,000 devices | 0.12 to 0.81 (15 cycles) | 0.04 to 0.09 (9 cycles) | 0.14 to 0.16 |
| 4,000 devices | 0.22 to 0.59 (30 cycles) | 0.08 to 0.11 (8 cycles) | 0.26 to 0.30 |

The second sweep starts when the shares exceed 1. None of these cycles took it, but the worst came to 0.96; the worst is now 0.39.

**Regions back-substitute for their devices**, so only witnesses keep factors; see [way-down.md](way-down.md).

## What failed

The test systems have 200 to 500 rows and a right-hand side of both signs.

1. **Threshold partial pivoting, at 0.01 of the column.** With conductances over 6 decades it delayed pivots that were
   dominant in their rows. The sweep's upper bound on the solution grew to 4,224 against a lower bound of 19.5, and the
   rounding term to 3.3e-6. Accepting any row-dominant diagonal gave 66 and 2.9e-8.
2. **A stricter threshold for indefinite matrices.** On a matrix with a zero diagonal, thresholds of 0.1, 0.25 and 0.5 of
   the row and column gave upper bounds of 94,000, 72,000 and 11,000 against a lower bound of 66. None met the
   tolerance. 0.5 stayed, as the best.
3. **Double precision alone.** Both systems still missed the tolerance near zero, because the a priori rounding bound is
   a worst case. No a posteriori bound fits in one sweep, since nobody holds all of x. The planner now factors such
   matrices in double-double arithmetic, and both settle.
4. **One shared step at full width.** With conductances over 10 decades, 7-byte integers gave a relative bound of 1.3e-6:
   the weakest rows set the step, and the strongest rows amplify it. Full width now means `f64` values, and the error is
   bounded both in scaled and in original rows, whichever is less. The bound on a 4,000-row system of that contrast is 6e-12.
5. **Tying the width to the precision.** I first sent 8 bytes whenever the factors were extended, and assumed that a
   sweep's upper bound exceeds its lower bound 8 times. That put `steady` on both. Its measured ratio is 1.5, and its
   rounding term at 1,000 rows is 7.9e-9, so the assumed ratio is now 4 and the width follows the condition number.
6. **A fixed ratio.** A 40,000-row Laplacian with a random right-hand side then stayed partial, at a bound of 1.1e-6. The
   planner now also runs a trial sweep on the constant part. A rough varying part can still defeat both tests.

## Result

The bounds are 4 to 80,000 times the measured errors; docs/reference/solvers.md has the comparison with SciPy. The
reference there is refined in long double, so that its own error is not measured.

## Against SciPy

On seven systems of 4,000 unknowns, from Poisson to Helmholtz and conductances over 10 decades, release 0.1.0 was within 2.9e-12 of SciPy and within every stated bound
(`python3 experiments/solvers/compare_with_scipy.py target/release/nexmoor -- --simulate --devices 250 --loss 0.2 --corrupt 0.02`).
