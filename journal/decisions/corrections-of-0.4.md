# What the corrections of 0.4.0 taught

**Result.** Of the 109 scripts that first showed the bugs of 0.3.0, 105 pass unchanged on a release build near the final commit. Three speak the former link protocol and pass as corrected copies, and [one](../bugs/rounds/council_chain_growth.md) needs another seed.
Three model testers found 26 more bugs meanwhile. Four others then tried the corrected code, and found 27.

**Fixes caused bugs.** Of those 27, 13 were regressions. Most came from a rule that was right for its trigger and too wide: a suspension that [outlasted `resume`](../bugs/fleet/resume_keeps_suspension.md), a withdrawal that
[broke the quorum](../bugs/rounds/full_disks_break_quorum.md), a [new date for an acknowledged input](../bugs/clocks/clock_step_redates_input.md), and receipts that [a restart loses](../bugs/ledger/region_unbilled.md). Each had passed its own test and script.
A tester who read the change and compared it with the released binary found them within minutes.

**Simulations that flip.** One more byte in any message shifts the simulator's random streams, and about ten tests sit near their limits. Those failures were not noise: they led to a [missing backoff](../bugs/rounds/future_round_fetches.md) and a
[storm of clock polls](../bugs/clocks/clock_poll_after_gap.md). One had a [wrong precondition](../bugs/links/K-D4.md). These failed once on an intermediate commit and were not traced, so each may hide a rare fault:

- `retiring_a_dead_device_lets_a_mesh_without_replicas_settle` left a running device `missing`.
- `a_dead_site_is_replaced_although_all_other_devices_restart` probably races the flood of the configuration.
- `an_epoch_recovers_each_regions_table_after_the_loss_of_every_council_disk` takes 24 s of its 30.

**A second reader is needed for new tests too.** Two tests that were less than an hour old had been loosened after such a shift. Readers found both in the diffs.

**Later passes repeated that pattern.** Three model testers of the last fixes found 12 bugs, 6 of them regressions. One more change [inverted a released test](../bugs/valve/valve_slow_disk.md) on a wrong instruction, and was undone.
On 9a64926, 108 of the 109 scripts passed, four as corrected copies, and [one fails now and then](../bugs/rounds/two_sites_lost.md).

**The rate has not fallen.** Three more model testers found 23 bugs in 821a470. Two were in the rounds, and both were late answers. The rest were mostly in plans from backups, the valve example and Python.
Three others tried the fixes that followed, and found 14, of which 9 were regressions. Five of those came from one day's work on `max_input_age`, where each rule that guesses a date from a wrong clock is wrong for another history.
On a8af9cf, 108 of the 109 scripts passed, and the last as [a corrected copy](../bugs/fleet/epoch_at_plain_device.md). All 109 controls passed on 821a470.

**The last pass ended likewise.** Three model testers found 22 bugs in b722bf3. Four others tried the fixes and found 9, of which 7 were regressions, and a second reader found three more regressions by reading.
One fix was [undone](../bugs/rounds/degraded_mesh_lists_working_devices_absent.md). Two regressions are only partly repaired: [a refused list in an epoch](../bugs/fleet/refused_list_returns_with_device.md) and [a corrected backward step](../bugs/clocks/corrected_backward_step_expires_inputs.md).
On d3a33f8, all 109 scripts and their controls passed, five as corrected copies. A model tester's record of 25,813 requests under 171 faults had no lost input or wrong answer, but 4 of 77 recoveries with the default solver took over 30 s.

## What the fixes cost

Simulated, on seeds 7401 to 7403, with no safety violation. Shares are on time, and seconds are the worst cycle's.

| case | 0.3.0 | c43ac2c | 7e4a071 | ed73462 |
| --- | --- | --- | --- | --- |
| `field`, 4,000 | 100, 100, 91% | all 100% | all 100% | 100, 100, 99% |
| `dusk`, 4,000 | 97, 100, 72% | 96, 96, 88% | 96, 99, 76% | 96, 99, 77% |
| `streaming`, 4,000 | all 100% | 93, 96, 100% | 92, 43, 67% | 96, 97, 100% |
| `field` on `hopping`, 4,000, within 90 s | all 83% | 86, 67, 83% | 83, 70, 83% | 98, 80, 67% |
| `storm`, 4,000 | 37, 40, 46 s | 46, 38, 70 s | 37, 44, 30 s | 89, 40, 32 s |
| `blackout`, 4,000 | 29, 29, 25 s | 24, 27, 25 s | 24, 24, 23 s | 23, 23, 22 s |
| `valley`, 4,000 | 19, 23, 18 s | 20, 20, 18 s | 19, 21, 18 s | 17, 22, 18 s |
| `valley`, 1,000 | 11, 13, 13 s | 11, 15, 14 s | 10, 15, 22 s | 11, 15, 15 s |
| `jacobi`, 4,000 | 49, 44, 40 s | 48, 45, 43 s | 51, 45, 43 s | 42, 43, 63 s |
| `hopping`, 4,000 | 133, 128, 82 s | 62, 86, 60 s | 65, 99, 81 s | 78, 82, 69 s |
| slow radio, 4,000 | 70, 96, 109 s | 62, 65, 56 s | 62, 69, 56 s | 63, 76, 62 s |

**Not done.** That table lacks the fixes after ed73462; docs/performance.md has them, on other seeds. Of the last 20,000 seeds of [the fault search](fault-search.md), the 19 that were only late are not traced.
