# `used_m3` survived a reset before the first binding round

Found by a model tester, by reading. A recovery on the evening before `yearly 04-01` would have carried last season's usage through the new one.

**Cause.** An initial state had no time.

**Fix.** It dates from the plan that set it, which the manifest now records.

**Test.** `an_initial_usage_ends_at_a_reset_between_its_plan_and_the_first_binding_round`.

**Cost.** The planner's clock now matters: one that is behind a reset drops `used_m3`, and one that is over an hour ahead makes the stage wait with `clock_behind_state`.
