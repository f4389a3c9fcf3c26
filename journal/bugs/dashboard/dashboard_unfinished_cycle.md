# The dashboard called a cycle without a stage's result finished

Found by a model tester on running agents. A fleet change ended the binding round's iteration. `export` had `in_progress` for all 14 devices, and the dashboard said "This cycle is finished."

**Cause.** It took `in_progress` for no failure, as it must for a running round. A recorded round has ended.

**Fix.** In a ledger, that reason means no full result, unless another failure explains it. The tester's script passes, also in Chromium.

**Test.** `a_recorded_cycle_without_the_result_of_a_stage_is_not_finished`, which failed before.

**Cost.** None.
