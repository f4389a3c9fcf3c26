# The errors of a transient aquifer's steps added up beyond `error_bound` (K19)

Found by a model's review of the docs. The bound covered one step, plus a margin for about 100.

**Cause.** Iterations and speculation aimed at 1e-9 for each step, a stored head dropped 14 bits, and nothing recorded the sum.

**Fix.** The state carries the sum of the proven bounds of all steps since it was set, and each answer includes it. Steps aim at 1e-12, a speculated step with over four times that takes a phase instead, and heads are stored whole. [The decision](../../decisions/state-time.md#accumulated-error) has the measurements.

**Tests.** `the_bound_covers_a_year_of_steps_and_stays_within_the_tolerance` runs 105,120 steps against an exact solver. `every_method_keeps_a_years_errors_within_the_tolerance` measures the growth of the bound with speculation and both iterations.

**Cost.** A saved head takes 14 more bits, and each speculated or iterated value about 10 more. With 4,000 simulated devices on Wi-SUN, the solve is still speculated; a summary grew from 456 to 543 bytes, and a decision from 767 to 872. In one run of three cycles each, the last device settled after 32, 29 and 26 s instead of 26, 24 and 24 s, and with `curtail` after 32, 27 and 27 s instead of 31, 29 and 26 s. Those runs also differ by the other fixes of this release.
Heads become `not_converged` once the sum exceeds the tolerance, which is sooner for a head near 0.
