# Tests of the round that passed by their seed

This continues [marginal-tests](marginal-tests.md). "Before" is commit 8b27465, and "after" precedes the [fix for short bursts](../bugs/links/bursts_count_as_congestion.md).

## Collecting sites, lost sites and floods

The last column counts the streams on which the replacement fails once its fix is disabled.

| test | passes, before | after | replacement | fails without its fix |
| --- | --- | --- | --- | --- |
| `a_proposer_on_an_empty_and_full_disk_catches_up_when_it_repeats_its_poll` | 18 of 36 | 16 of 36 | 12 of 12 | 12 of 12 |
| `a_restarted_proposer_resumes_its_endorsed_round` | 26 of 36 | 5 of 36 | 24 of 24 | 15 of 15 miss both limits |
| `no_region_is_counted_on_a_batch_from_before_the_end_of_the_window` | 32 of 36 | 28 of 36 | see below | 12 of 12 |
| `a_reading_that_is_stored_during_a_partition_counts_or_its_device_is_absent` | 23 of 32 | 11 of 32 | see below | not tried |
| `a_dead_site_is_replaced_although_all_other_devices_restart` | 9 of 12 | 9 of 12 | 12 of 12 | 12 of 12 |
| `known_issue_the_stages_before_an_iteration_outlive_the_disks_of_its_whole_site` | 10 of 12 | 8 of 12 | 12 of 12 | an expected failure |
| `known_issue_a_repaired_sender_of_invalid_messages_stays_shut_out_although_the_council_needs_it` | 8 of 12 | 12 of 12 | 12 of 12 | an expected failure |

The second and the fourth row are also a [regression from congestion control](../bugs/links/bursts_count_as_congestion.md).

**The proposer on an empty and full disk.** The records from the end of the window usually reached the new boot, which then repeated no poll. So the fix changed only 3 of 16 runs.
The test now drops those records. The unchanged limit of 6.5 s applies to the median of five seeds, which is 5.3 to 5.9 s with the fix and 10 s without it.

**The restarted proposer.** On 8b27465 it took 11 s if a repeated offer made it build its proposal again, and 15 to 18 s if it needed the fix's endorsement. The limit of 17 s lay within the second range, and half of the runs did not use the fix.
The test now drops the offers and waits for the first overdue probe. That proposer must open its view within 3 s, no other may open one, and the input must settle within 30 s of the crash.
The view opens after 0.1 to 1 s, and after 16 s without the fix. The limit of 17 s on the whole recovery was dropped then, and is back since the proposer became a state machine.
The test passes 20 of 24 streams: two exceed 17 s by 0.3 s, and in two the view opens only 8 to 10 s after the probe, which is not traced.

**The partitions.** Their cycle ends 25 s after its window, and under collisions the round needs about 20 s or more. No failing run had a stale device; each lacked its binding round.
Both tests now also run without collisions, where every case must be bound and have no stale device at all. Under collisions, the checks for stale devices are unchanged.
A first replacement let two of the five cases of the first test be unbound there, and checked only the first bound seed of the second. That tolerated the regression, so every case must again be bound on seed 1, and both tests keep the pass rates of the column "after". The former first test detected its disabled fix on 2 of 6 streams.

**The dead site.** A configuration's flood has a head start on the outcome, and [no guarantee of the order](../bugs/rounds/configuration_after_outcome.md). The test read one device, whose configuration came up to 0.8 s after the mesh had settled.
It now asserts the head start: no device sends the round's outcome before it has sent the configuration. The replacement must be decided when the mesh settles, and every live device must hold it within the same 30 s.

**The expected failures.** The recovery of a wiped site takes 28 to 32 s on both commits, so its test tries up to 16 seeds. The sender of invalid messages now sends an envelope without a route instead of random mutants, and the wiped device waits 291 to 362 s.
