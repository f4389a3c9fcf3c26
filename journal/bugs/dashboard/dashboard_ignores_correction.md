# An open dashboard ignored a cycle's correction

Found by a model tester on running agents. After `record` had corrected a cycle by a late receipt, the dashboard showed 8 m3 released, and `export` 9.

**Cause.** The cache's key was the cycle's row, which a correction does not change.

**Fix.** The key covers the stored evidence, since the [correction of provisional copies](../ledger/provisional_copy_recorded.md). The tester's script passes on running agents.

**Test.** `a_cycle_that_is_shown_follows_its_correction`.
