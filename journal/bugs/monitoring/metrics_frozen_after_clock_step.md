# After clocks that were ahead, no alert fired

Found by a model tester on running agents (`metrics_frozen_after_clock_step`). After a few cycles a day ahead, the metrics, `explain` and MQTT's `health` stayed at those cycles, even with every device dead.

**Cause.** Five queries took the highest time or cycle number for the latest.

**Fix.** The latest cycle is that of the highest round. The writer marks the latest report and path, and `NexmoorNoCycleRecorded` also fires for a cycle in the future. See [the decision](../../decisions/cycle-outcome.md).

**Test.** `a_dead_device_shows_after_clocks_that_were_ahead`, and `all_views_agree_on_the_latest_cycle_and_the_late_ones_after_clocks_that_were_ahead`.
