# `every 3M` reset an allotment every three minutes

Found by a model tester on running agents (`reset_in_months_read_as_minutes`). A farm with an allotment of 12 m³ got 24 m³ in 80 s, and the report never printed its resets.

**Cause.** The text was converted to lower case before its unit was read.

**Fix.** The planner refuses the unit `M`, as it does for `period`, so the script's plan is refused. Agents still read it as minutes, since a stored manifest must keep running. The report prints each allotment's next reset, which also shows any other short interval.

**Test.** `a_reset_that_may_mean_months_is_refused`.

**The lower case.** A second model tester planned `every 4m` at a period of 5 minutes, which limits nothing. So the planner now refuses `m` too, and prints the interval in seconds.
Refusing only intervals below the period would have passed `every 6m` and `every 12m`. The unit stays valid at a period below a minute, which only trials have, and where the previous plan has the same text, so that no key rotation fails.

**Cost.** An interval of minutes must be written in seconds.
