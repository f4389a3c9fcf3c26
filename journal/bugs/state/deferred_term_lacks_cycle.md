# A deferred term of numerics version 2 acted too early

A model tester found heads that were 5e-5 off in the simulator, under a bound of 4e-7. The first plan after an upgrade was an epoch, and it interrupted a binding round that followed skipped cycles.

**Cause.** Version 2 stores a deferred term without its cycle, so the next round applied the pumping in the first skipped step.

**Fix.** The state that a site member writes for a log migration, and that of a replay, now have that cycle under any version. A manifest of version 2 drops it again.

**Limit.** A log that runs version 2 keeps the old rule for an abandoned iteration, since a ledger recomputes its rounds bit for bit. Any new plan has version 3.

**Test.** The second case of `the_first_plan_after_an_upgrade_keeps_the_deferred_pumping_of_rows_that_it_moves`.
