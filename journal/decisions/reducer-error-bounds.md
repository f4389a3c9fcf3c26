# Error bounds of the reducers

## Problem

An answer settles only on a proven relative error of at most 1e-6, and where the exact answer is 0 it must be 0. The usual bound on a floating-point sum,
depth × 1.1e-16 × Σ|x|, is never 0, so a sum that cancels could never settle, and it grows too large for a mean far smaller than its terms. The
allocation multiplies the mean's bound by five times the sum of all ranges, and the linear solve amplifies the result again.

## Options

These were compared on paper; only the last was built.

| option | bytes a sum | why not |
| --- | --- | --- |
| `f64` with the usual bound | 16 | no exact 0, and a separate error analysis for each formula |
| an exact fixed-point accumulator | up to 270 | sums only; division and regression still need an analysis |
| `f64` intervals | 16 | the width grows with every inexact addition, so again no exact 0 |
| a double-double midpoint with a radius | 9 to 19 | chosen |

`Ball` adds with error-free transformations, and only digits that it really drops go into the radius. Inputs within about 12 decades of each other add up
exactly. Every reducer is then written as its plain formula, and inherits upstream errors by construction. On the radio the radius takes 2 bytes, and
the low part only those bytes that matter beside the radius. The leading `f64` stays among the payload's reals, where the runtime checks that it is finite.

Three formulas needed care:

- **Variance** merges means and squared deviations, not Σx², so equal values give exactly 0. Plain ball arithmetic would count each mean's radius twice in
  every merge; the merged mean is a convex combination, so it takes the larger radius.
- **Least squares** inverts the normal equations in ball arithmetic, which overestimates, and so applies the inverse only to the residual of a first solution.
- **Allocation** needs no division by a slope: all shares move the same way with the price, so no share is further from its optimum than the total is from the quota.
  That bound includes every device's upstream error. The root also proves a narrow interval for the price, and each device takes the smaller of the two bounds.
  On `Valley` readings at 4,000 devices the largest bound is below 1e-12.

## How it is checked

The tests compare every value and both bounds with exact rational arithmetic. A search over allocations with inputs at the limits (`inputs_at_the_limits_settle`,
40,000 seeds) found no wrong bound, and two kinds of answer that did not settle:

- A quota 3.5e-18 above the minimums, under proportional fairness, had the bound 3.3e-6. The sweep counted the upstream error of upper limits that no share
  reached in the window. It now counts only the operands of the clamp that can be active, and a surplus far below the target error needs no price at all.
- With moistures 0.2 and 0.4, the only demand lies at the very foot of its ramp, and the exact share is 1e-16 of its range. The mean's last bit decides it, so no bound can hold at
  1e-6 while an upstream value is one `f64`. That answer stays partial, and docs/reference/processors.md states the limit.

Exact arithmetic has one surprise: 0.1 + 0.2 exceeds 0.3, so those minimums would be infeasible under that quota. The allocation treats a relative difference of two
machine epsilons as equality.
