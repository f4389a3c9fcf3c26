# Which eased checks are strict again?

A review of the history found tests that had been pinned to another radio, repeated until they passed, or kept on a passing seed. I ran each in its strict form, on 12 seeds where it takes one. A check that holds is an ordinary test again. One that fails on some seeds has a strict twin that is expected to fail, and that runs seeds until one does.

| row | check | strict result | now |
| --- | --- | --- | --- |
| K109 | 150 real agents recover from a power failure, with the default radio profile | 7.7 s, where it had taken 51 s | strict again |
| K113 | `start_flood` and `huge_round` keep the traffic limit | 12 of 12 seeds, and 16 of 16 | strict again, and both helpers that repeated a run are deleted |
| K113 | a short replay under `jacobi` | no missed cycle, but 2 of 12 exceed 400 kB | Every run is within twice the limit and misses no cycle, most runs are within the limit, and there is an expected failure. |
| K114 | every cycle of the masts within 30 s | fails | already an expected failure |
| K115 | COLA's latest answer settles after restarts | passes | was restored earlier |
| K116 | `auto` on 400 rows, and on heads near 0 | All settle. `auto` takes other methods than when the cases were dropped: `jacobi` at 400 rows, and `direct` for 64 heads near 0. | both cases are back, with those methods |
| K117 | a reading during a partition | 12 of 12, where 11 of 32 had passed | runs 6 seeds |
| K117 | a partition that heals in the window of a 45 s cycle | 2 of 12 have no binding round | an expected failure |
| K118 | the restarted proposer | 1 of 12 opens its view 0.6 s late | an expected failure |
| K119 | stalls 0.4 s apart | 24 of 24 | was restored earlier |
| K120 | equal bits at a device that was corrupt | holds since the entry tags have 32 bits | strict again |
| K122 | `simulate` on a workflow with state | It printed `violations: 0`. | It says that it has not checked the values. The operator histories check such workflows. |
| K123 | the fault search on the default radio | 38 of 300 seeds were late, and none broke a safety rule | `search --wisun`, and an expected failure |
| K124 | claims and bills in the audit of CI | passes | CI runs the phase `valves` |
| K125 | the ignored test of the heap at 4,000 devices | 609 kB against 512 kB | an expected failure |
| K125 | the soak of 1,000 cycles on 200 devices | The largest heap grows from 372 to 531 kB, which the test counts as flat, and with the archive exceeds 512 kB. [One part was a leak](../bugs/rounds/collecting_signer_keeps_records.md). | an expected failure |
| K125 | the endurance of 2,000 cycles | both seeds pass | unchanged |

The phase `valves` then failed once, on its own checker. It expected a 200 for a report whose agent had lost its disk since the grant, which the API now refuses with `unknown_claim`. It accepts exactly that refusal after such a loss.

Two easings stay, since the strict form asserted something false. A late binding answer does follow a later round's answer, and it replaces none (K120). An agent on an empty disk cannot tell a new mesh from one that it has not heard, and `not_started` names both remedies (K121).

I did not extend the simulator's checker to state. It would have to repeat the rules for deferred and skipped cycles, which the operator histories' solver already has.

## Tests of commit f040e541 that are gone

I compared each with its successor, and had written none of those.

| test | successor |
| --- | --- |
| `a_later_total_recovers_the_volume_of_a_report_whose_replicas_were_wiped`, `any_subset_of_the_reports_bills_the_largest_total` | Reports have no totals any more, and a recorder fetches the device's own history: `a_restarted_device_has_each_delivery_of_35_days_in_a_bounded_history` and `any_subset_of_overlapping_reports_bills_each_of_its_deliveries_once`. |
| `the_last_report_of_a_boot_never_expires_and_is_rewritten_before_the_log_drops_it` | That rule was a bug, since old boots evicted new reports: `a_full_replica_drops_its_oldest_reports_whatever_their_boots`. |
| `too_many_unreplicated_boots_refuse_a_report_instead_of_dropping_one` | `too_many_entries_without_a_second_copy_refuse_a_report_instead_of_dropping_one` |
| `outage_water_of_a_boot_in_1970_is_dated_to_the_last_cycle_on_its_disk` | the same name with `_and_then_to_its_true_one` |
| `a_respelled_group_needs_a_parameter_name`, `an_added_cap_replaces_no_cap_of_a_later_stage` | The [one comparison of two manifests](plan-descent.md) has replaced that check, and has its own tests. |
| `a_short_tag_takes_12_bits_and_a_long_one_48_more` | the same with 32 bits |
| `an_epoch_without_any_loss_makes_the_values_unknown_until_they_are_signed` | That was a bug: `an_epoch_without_any_loss_keeps_the_values`, and a test with a lost member. |
| `bad_blocks_after_a_failed_second_copy_never_give_the_previous_state` | `a_write_succeeds_only_if_it_survives_the_loss_of_either_slot` |
| `only_an_urgent_record_closes_a_batch_in_the_window` | The window now has an early batch: `the_early_batch_takes_the_records_so_far_and_the_last_batch_the_rest`. |
| `devices_that_start_after_a_failure_restore_the_quorum_by_an_epoch` | the same faults without the epoch, since [late members](late-members.md) vote |
| `a_device_switches_only_once_the_manifest_is_durable` | That was a bug: `a_device_that_cannot_store_the_manifest_fetches_it_after_each_restart`. |
| four expected failures: frequent stalls, `huge_round`, a repaired sender of invalid messages, and four seeds with corrupt firmware | All are ordinary tests. |

## A second reading of six changed tests

Their authors had changed these alone. I had written none of them, and compared each with its history.

| change | verdict | now |
| --- | --- | --- |
| The model check of T2 exempts inputs that got `disk_unconfirmed` (0d4bb6b0). | An exemption is right, since the model now runs the product's rule and the guarantees state it. But it was wider than that promise: it lasted for ever, and also covered an agent that had not restarted. | An input is exempt only if a restart precedes its disk's first confirmation. The check passes, and still finds each weakening. |
| A report batch may take 3 bytes more for each row, and 20 more with binary volumes (22b1552b). | The 3 bytes are the id that bills a repetition once. But the test no longer limited the volumes alone. | The former limits apply again to rows without an id, which take 129 and 463 bytes. The ids may add 3 bytes each and 16 for their column, and add 200 and 201. |
| The audit accepts `unknown_claim` after a lost disk (13730b97). | The refusal is the documented reply. But the audit's valve then gave up, so nothing checked that this water is billed. The exemption also covered a report with `age_s`. | The valve repeats the report with `age_s`, as the manual says. That must get a 200, and is billed once. A planted `unknown_claim` on an intact disk is detected. |
| `known_issue_superseded_values_queue_if_the_rounds_take_most_of_the_budget` sweeps 12 seeds (b18d6ab1). | As strict. It asserts the same limit on more runs, and expects the same message. Seed 0 had begun to pass, and the bug had not gone. | unchanged |
| `a_shard_whose_planned_site_is_dead_...` ran only without BLS keys (306baae8), and later with them and five dead members in place of three (65d4bc89). | Each form dropped a case of the original. | The cases of three dead members, with and without those keys, are back as a second test. |
| `frequent_timeouts_are_an_overload_...` delays frames besides losing them (8cac5e67). | The former stimulus now means that the declared retries are missing, so its verdict had to change. But nothing showed any more that the loss causes the overload. | `neither_losses_nor_delays_alone_are_an_overload` pins both halves. Of 24 seeds, all are overloaded with both, and none with either alone. |

## A test for each known issue

The entries from "Failed leaders, committees and links" on had no test in about 45 places. Each new one asserts the promise, on the smallest mesh that missed it widely. Five are ignored for their CPU time, and the others take about 130 s together.

- A test with a corrupt or dead leader uses a grid. On a generated valley that leader is often a cut vertex, and the test then fails for a split mesh as soon as the planner chooses another.
- Where only some runs or some instants fail, the test sweeps them until one does.
- A scripted attack has a control, in the test or beside it. Three of my versions of the replayed batch had no effect, since a storing member takes a batch only from a member of either site. The entry had blamed any device.
- Two entries were too pessimistic. 1,000 devices without shards took 23 to 30 s unless some were corrupt. The first cycle of 4,000 was on time on six seeds unless computation takes time.
- Two were too optimistic. The solar farm's `admm` took 275 s on the default radio, and a switch of 4,000 devices 111 to 155 s.
- The cycle after heavy loss is late at 80% loss, in one of the first two seeds. It was on time in all of 6 seeds at 85%, and of 12 at 90%.
- The upgrade from 0.3.0 during an iterated cycle has no test, since no stored fixture has such a cycle.

To exercise the repeated report, I ran the phase `valves` with 15 to 25 s between a grant and its report. That found a mistake of the audit's valve. It ignored the reply to a retried claim, which an agent on an empty disk had granted again in the next cycle. The agent bills a report to the cycle of the grant that it knows, whatever `cycle` the report states.
