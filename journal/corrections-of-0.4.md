# What the corrections of 0.4.0 taught

**Result.** Of the 109 scripts that first showed the bugs of 0.3.0, 105 pass unchanged on a release build near the final commit. Three speak the former link protocol and pass as corrected copies, and [one](bug-council_chain_growth.md) needs another seed.
Three model testers found 26 more bugs meanwhile. Four others then tried the corrected code, and found 27.

**Fixes caused bugs.** Of those 27, 13 were regressions. Most came from a rule that was right for its trigger and too wide: a suspension that [outlasted `resume`](bug-resume_keeps_suspension.md), a withdrawal that
[broke the quorum](bug-full_disks_break_quorum.md), a [new date for an acknowledged input](bug-clock_step_redates_input.md), and receipts that [a restart loses](bug-region_unbilled.md). Each had passed its own test and script.
A tester who read the change and compared it with the released binary found them within minutes.

**Simulations that flip.** One more byte in any message shifts the simulator's random streams, and about ten tests sit near their limits. Those failures were not noise: they led to a [missing backoff](bug-future_round_fetches.md) and a
[storm of clock polls](bug-clock_poll_after_gap.md). One had a [wrong precondition](bug-K-D4.md). These failed once on an intermediate commit and were not traced, so each may hide a rare fault:

- `retiring_a_dead_device_lets_a_mesh_without_replicas_settle` left a running device `missing`.
- `a_dead_site_is_replaced_although_all_other_devices_restart` probably races the flood of the configuration.
- `an_epoch_recovers_each_regions_table_after_the_loss_of_every_council_disk` takes 24 s of its 30.

**A second reader is needed for new tests too.** Two tests that were less than an hour old had been loosened after such a shift. Readers found both in the diffs.

**Not done.** The fault search ran on about 1,300 seeds of intermediate builds, not on 20,000 of the final one. Seed 811296 reported a breach of the rule on absence (`jacobi`, a slow radio, `input_replicas = 0`, an `absence_timeout` of 10 s), and seeds 811281 and 820330 never settled.
None is traced. The performance tables were not measured again.
