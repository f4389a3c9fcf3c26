# A data file replaced a stage's own valid range

Found by a model tester: a stage set a minimum of 15 m, recharge.csv had a wider range, and 12 m settled.

**Cause.** The planner inserted the file's ranges, and its `period_s`, over the stage's settings.

**Fix.** If the stage and a file state different values of `valid_ranges`, `row_ranges` or `period_s`, the plan is refused. The tester's script predates the split into `valid_ranges` and `row_ranges`.

**Test.** `a_setting_that_a_file_states_too_is_refused`, in `nexmoor-plan/tests/planner/ambiguities.rs`.

**Cost.** None.
