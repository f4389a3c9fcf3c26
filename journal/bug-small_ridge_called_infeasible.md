# A regression with a small ridge is called infeasible

Found by a model tester on running agents, with a constant upstream feature, an intercept and `ridge = 1e-6`. This bug is open.

**Cause.** The ridge is below the error of the normal equations, from the upstream bound or from rounding, so no pivot is provably positive. The answer is rightly partial, and its detail names the column and advises a larger `ridge`. But a solution exists, so the reason should be `not_converged`.

**Why it stays.** The reason is part of a certified result, which committees and ledgers recompute. Changing it needs another `numerics_version`, and would settle no further answer. We did not attempt it.

**Test.** `known_issue_a_ridge_below_the_rounding_error_is_infeasible` is expected to fail.
