# A regression on a feature without limits failed in every round

Found by a model tester on running agents (`unbounded_feature_breaks_regression`). `plan` accepted the stage, and every round then blamed a device for a NaN.

**Cause.** The default `penalty` of `admm` and `step_size` of `gradient_tracking` follow from the largest curvature of any valid input, which was infinite.

**Fix.** The planner refuses such a stage, as in the script, unless it has that setting. Agents still build it, so a stored manifest keeps running its other stages.

**Test.** `a_regression_without_limits_needs_its_tuning_setting`.

**Cost.** None; no such stage could settle.
