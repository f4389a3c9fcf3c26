# Streaming sensors made every region run two roll calls

**Found by** a model, in simulations of `streaming` on 4,000 devices: the share of devices that were on time fell from 96% to 68% over two sets of fixes.

**Causes and fixes**, from traces of every item. The tests are in `resilience/collecting/roll_calls.rs`.

| cause | fix | test |
| --- | --- | --- |
| The airtime budget holds back a cycle's later rounds. Each waiting device took that for a leader that drops its records, and asked other members to lead. That lasted into the next window, where two members polled each region. The [fix for second readings](second_reading_lost.md) then added a copy of each record for every former recipient. | After a cycle that admitted its record, a device's timeout starts anew at the window's end. A stand-in then yields the records of present devices, and gets no copies. | `an_input_that_has_waited_for_the_next_cycle_recruits_no_second_leader`, which a second model saw fail without ecc507c and a6a34f9 |
| On `valley` with 1,000 devices, a leader waited 4.3 s for one lost record, as it may. The root carried the region 0.2 s before its summary left, so 215 devices were absent. No commit caused this; a shift in timing exposed it. | The scheduled round waits for the leader's grace time, within its cutoff. | `a_region_whose_leader_waits_for_one_record_is_not_carried`. A second model found that its first mesh passed without the fix. On two added meshes, 43 and 61 devices are absent without it. |

**Result.** Seeds 7401 to 7403 went from 92, 43 and 67% on time to 98, 88 and 100%. That build restarted the timeout at the cycle's start, not at the window's end. The worst cycle of that `valley` run went from 21.8 to 15.4 s.

**Wrong guess.** The receipts for further readings cost nothing here, since a waiting client's records always had them.

**Failed attempt.** Sending the copies only for a reading of the same cycle failed two tests of partitions; in one, nine devices were present with an earlier reading.

**Cost.** A leader that drops records just before a cycle's end is passed over up to a window and two round timeouts later. A dead region delays the scheduled round by up to 2.1 s more at the default `deadline`.

On ed73462, with all of these changes, the three seeds have 95.5%, 96.7% and 100% on time.

## Still open

In the one late cycle that we traced, an extra round was released 17 s before the cycle began. One leader then got 884 fetches of an outcome in 85 s, its batch was not certified, and its region was carried. `hopping` was not traced. Neither fix ran on real agents with these loads.

Smaller meshes are late too. With 1,000 devices, seeds 101 to 103 have 67%, 100% and 93% on time, and one cycle takes 243 s. With 200 devices at 50 kbit/s, the second cycle takes minutes or does not settle, against 23 s with one reading in each window (`streaming_sensors_on_a_slow_radio_meet_the_deadline`). Neither was traced.

With shards and [aggregated certificates](../../decisions/aggregated-certificates.md), the 200 devices meet the deadline in all eight seeds, on five of five radio streams. The larger meshes were not measured again.
