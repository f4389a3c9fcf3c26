# The views disagreed on which cycles were late

Found by a model tester in a browser. The dashboard's list called a cycle on time that its panel and `explain` called late. A cycle with `state_lost` was on time everywhere.

**Cause.** Only some views used the critical path, only the dashboard knew of failed stages, and its list of their reasons lacked those of stored state. A row has one reason, so `weak_topology` also hid a failed stage.

**Fix.** `Ledger::assess_billed_cycle` gives the outcome to all five views. `NexmoorCycleFailed` is a new alert.

**Test.** `all_views_agree_on_the_latest_cycle_and_the_late_ones_after_clocks_that_were_ahead`.
