# A claim's report that is repeated as outage water on an empty disk was billed twice

A model tester repeated a report after its device's disk was replaced, got 422 `unknown_claim`, and passed `age_s` as that error suggested (`report_repeated_after_disk_loss_billed_twice`). The ledger billed 3 m³ for 1.5. Commit f040e541 billed it once.

## Cause

A grant's entry had no claim id any more, which would be 8 bytes beside a volume of 2. So the ledger could not tell that both entries are one delivery.

## Fix

A grant's delivery keeps three bytes of its id's hash. Outage water counts as a repetition if its device has such a delivery with the same bytes and the same volume, in the same cycle or an adjacent one. The grant's cycle is billed.
Commit f040e541 compared only within a cycle. That misses a valve that reports at its cycle's end, since `age_s` then names the next cycle. For the same reason, outage water now counts once if the previous cycle has its whole id and its volume.

A report can thus change an adjacent cycle. The MQTT publisher and the dashboard follow that, since the first report often arrives after its repetition, as a neighbor's standby copy.

| rejected | reason |
| --- | --- |
| Tell clients never to pass `age_s` for a claim. | It was the first attempt. The water of a lost claim could then not be billed at all, and a client of the released version does pass it. |
| Accept an unknown id with a `cycle` that this disk cannot know. | Unknown ids are refused by decision, and it does not help a client that passes `age_s`. |
| Compare only the volumes, perhaps only after a lost disk. | A valve that doses fixed portions would lose true water. |
| Two bytes. | Such a valve would lose one portion in 65,536 outages, which a fleet of 4,000 reaches in 16 outages. With three bytes it takes 4,000 outages of the whole fleet. |
| The whole hash. | Three times the bytes of a backlog. |

## Cost

By count, a delivery in a bundle grows from 3.4 to 6.4 bytes, and one in a batch from 5.3 to 8.3. So a recorder's [catch-up](../../decisions/catch-up.md) takes up to 1.8 times as long, and a replica's 1 MiB lasts about 18 hours instead of a day. Neither was measured at 4,000 devices.

## Tests

`a_claims_report_that_is_repeated_as_outage_water_on_an_empty_disk_is_billed_once`, `outage_water_with_the_volume_of_a_claims_report_and_another_id_is_billed_too`, `a_report_that_arrives_after_its_repetition_lists_the_repetitions_cycle_as_changed`.

## A wrong age, and a replaced device

The rule above missed a repetition whose `age_s` was wrong by over a cycle. A model tester also repeated a report to a device that `plan --replace` had given a new key (`report_repeated_to_replacement_billed_twice`). The ledger compared only the reports of one key, and added the replacement's water by name.

The table `delivery_ids` now finds the reports under a device's name by their short ids. Outage water is a repetition if, within 35 days, its volume and its whole id are those of earlier outage water, or its volume and its short id are those of a grant's delivery on a lost disk.

The lost disk is the point. Without that condition, a valve with fixed portions would compare each outage report with 10,000 grants, and lose one in 1,700. A disk counts as lost if the keys differ, or if one report spans the sequence numbers of another and lacks its entry, which covers a restored disk too. Only the 32 reports before such a break count.

| rejected | reason |
| --- | --- |
| A window of one day, without that condition | A fleet of 4,000 such valves would lose about 20 portions in an outage of a day. |
| Walk the chain of sequence numbers from one report to the other. | A wrong age gives the repetition a number that the lost disk has used too, so the walk can end at the wrong report. |
| Keep whole ids only in the standby copies. | A neighbor would have to keep them after the replicas' acknowledgment, and hand over 4,000 whenever the fleet stops. |

Tests: `a_report_that_is_repeated_on_an_empty_disk_with_a_wrong_age_is_billed_once`, `a_report_that_is_repeated_to_the_replacement_of_its_device_is_billed_once`, and for the condition `outage_water_with_the_volume_and_the_short_id_of_an_earlier_grant_on_its_own_disk_is_billed`.

**Cost.** One more row in the ledger for each delivery, of about 20 bytes.

**What remains.** A claim's report that is repeated after its device has granted 32 further claims, with a wrong age. Three bytes cannot tell that from a coincidence. It is also billed twice with a right age, if the disk is lost and the ledger has the first report only from a [long history](../../decisions/catch-up.md#a-long-backlog-comes-from-the-devices).

## Open: too high an age moves billed outage water

A model tester reported outage water, saw it in the export, emptied the disk, and repeated the report with an `age_s` that was a day too high (`older_repetition_withdraws_bill`). Of two such reports the earlier date counts, so the water moved to a cycle before the ledger's first. The plain export then had 0 for 1.5 m³, with a note that names the omitted volume. Within a ledger, it can move into a month that has been invoiced.

Nothing in the two reports shows which came first, since an empty disk numbers its first entry by that entry's own cycle.

| rejected | reason |
| --- | --- |
| The later date counts. | The usual mistake is an age that was not computed anew, which dates the repetition too late. |
| The report that the ledger stored first counts. | A neighbor's copy of the first report can arrive after the repetition, and two recorders would disagree. |
| A date before the ledger's first cycle cancels nothing. | The previous ledger bills that date once `record` has run on it, as the note advises, so the water would be billed twice. |

Test: `known_issue_outage_water_moves_to_the_date_of_a_repetition_with_too_high_an_age`.
