# `every 3M` reset an allotment every three minutes

Found by a model tester on running agents (`reset_in_months_read_as_minutes`). A farm with an allotment of 12 m³ got 24 m³ in 80 s, and the report never printed its resets.

**Cause.** The text was converted to lower case before its unit was read.

**Fix.** The planner refuses the unit `M`, as it does for `period`, so the script's plan is refused. Agents still read it as minutes, since a stored manifest must keep running. The report prints each allotment's next reset, which also shows any other short interval.

**Test.** `a_reset_that_may_mean_months_is_refused`.

**Cost.** Such a cell must be written with `m`.
