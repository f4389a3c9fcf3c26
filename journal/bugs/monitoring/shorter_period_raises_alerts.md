# A plan with a shorter period raised false alerts

Found by a model reviewer of the code. `NexmoorNoCycleRecorded`, `overdue` and `input_stale` used the plan's period while the former one still ran.

**Cause.** They read `period` and not the schedule.

**Fix.** The first two use the longest of the three cycles that are due, and a stale input the longest of the last three periods. The recorder's polls follow the schedule too.

**Test.** `a_shorter_period_counts_only_once_it_has_begun`.
