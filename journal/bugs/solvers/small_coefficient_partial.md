# One tiny feature keeps a whole `admm` stage partial

Open in part. A model tester found it while reading the [fix for small elements](small_element_error.md), which exposed it. On the 20 devices of the solar farm, with one feature scaled by 1e-6 and no fault, logistic `admm` was `not_converged` in 3 of 3 cycles.
4e73ac9 settled, but only to a bound relative to the largest element. One partial value was `[0, 0, 0]` instead of the best iterate.

## Cause

**The zeros.** A first check that cannot exclude 0 is followed by a [check of the zero vector](warm_start_never_reaches_zero.md). If that failed with no time or airtime left, it became the result.

**The partial label** is true: the small coefficient has not converged. Only `ridge` gives the cost a curvature in its direction. In a synchronous model of this case with a quadratic loss, the true relative error of every element reaches 1e-6 after 875 updates, against 145 with the feature unscaled.
The cycle's airtime does not cover that.

## Fix

The query of the zero check carries the iterate's conclusion, which is the result if no attempt can follow.

## Wrong guess

We first blamed the bound, which is one norm for all elements, and derived one for each: |e_i| ≤ |g_i| / ridge + sqrt(H_ii / ridge) · |g| / (2 · ridge). It was not built, since the model shows that the present bound ends after 805 updates, and so is not the limit.
A penalty for each element, adapted to the data, would converge sooner. That is a new method. Restoring the floor would label a wrong digit as settled.

## Tests

In `crates/nexmoor/tests/iterations/workflows.rs`, `a_failed_check_of_zero_does_not_replace_the_last_iterate` got `[0, 0]` without the fix. `known_issue_a_feature_of_a_tiny_scale_keeps_a_regression_partial` shows the open part, after a control with the feature unscaled.

## Cost

The query of a zero check is one candidate longer.
