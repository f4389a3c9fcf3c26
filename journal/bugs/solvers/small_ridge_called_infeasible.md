# A regression with a small ridge was called infeasible

Found by a model tester on running agents, with a constant upstream feature, an intercept and `ridge = 1e-6`.

**Cause.** The ridge is below the error of the normal equations, from the upstream bound or from rounding, so no pivot is provably positive. The answer is rightly partial, and its detail names the column and advises a larger `ridge`. But a solution exists, so the reason should be `not_converged`.

**Fix.** Committees and ledgers recompute the certified reason, so changing that needs another `numerics_version`. It stays as it is, and a device takes its answer's reason from `Algorithm::get_answer_reason`. With `ridge` above 0, `least_squares` returns `not_converged` there.

**Test.** `dependent_features_are_infeasible_only_without_a_ridge` reads a simulated device's answers. Four agent processes of b722bf3 replied `infeasible` for `ridge = 1e-40`, and with the fix `not_converged`.

**Cost.** One provided method in `Algorithm` and `Reducer`. With `ridge` above 0, an intercept that is undetermined because all weights are 0 is `not_converged` too.

**Still open.** A ledger's row keeps the certified reason, so that recorded rows still equal the recomputed ones. `known_issue_a_ridge_below_the_rounding_error_is_infeasible` reads that reason, and is expected to fail.

**Closed.** From `numerics_version` 2 on, the certified reason is `not_converged` too (`a_ridge_below_the_rounding_error_is_not_converged`).
