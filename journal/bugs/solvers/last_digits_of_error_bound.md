# `error_bound` was 0 for a rounded value

**Found by** two model testers, as leads without a script.

| case | cause | fix | test |
| --- | --- | --- | --- |
| A sum of 1e149 and 1e-310, and likewise a mean or a quantile. | The absolute bound was right, and its quotient by the value underflowed. | An inexact element has a relative bound of at least 2e-308. No certified or recorded value changes. | `an_error_below_the_smallest_ratio_is_not_stated_as_zero` |
| A group's minimums exceed its cap by up to 4.4e-16 of it, as 0.1 and 0.2 do with 0.3. | Such a cap counted as equal to the minimums. The shares were the minimums, with a bound of 0, whereas the exact answer scales them down. | From `numerics_version` 3 on, every certain excess scales them. | `bounds_hold_under_a_cap_that_is_below_the_minimums_by_a_rounding_error` |

A quota, or a cap with `on_shortage = "infeasible"`, still counts as equal within that distance. The alternative there is no allocation, and not another exact one.

**Not reproduced.** One tester saw a share with an error of 2e-14 and a bound of 1e-15, and one of 4e-7 m³ with an error of 9e-14. `bounds_hold_for_tiny_shares_and_for_a_device_at_its_own_cap` checks 100 such districts against rational arithmetic, and passed before the fixes.
The tester's inputs and solver were not kept. A solver in `f64` has errors of that size, since a share is the difference of a demand and a price term.

**Cost.** Such a group's shares change in their last digit, and take a phase where the guess could have hit.
