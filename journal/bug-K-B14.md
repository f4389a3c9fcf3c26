# A device that fails after it reported is billed

Open in part. The manual admitted three limits of the ledger.

**A device that fails between its report and the result counts as released.** [Receipts](bug-released_after_cycle_end.md) remove this for a whole region, and for a device that is asked and denies.
No record can be exact: a device that dies just before its offer and one that dies just after it send the same messages. Never counting too much needs a receipt from every device.
Fetching 4,000 would take about 8 times the bytes of a cycle, and every dead device would delay the record. They could travel as one bit of each device's next record, but that changes the tables,
leaves each cycle's bill open until the next is decided, and there was no time for it. `crates/nexmoor-ledger/tests/ledger/offers.rs`: `known_issue_a_device_that_fails_after_it_reported_counts_as_released` shows it.

Seasons of 48 agents with 15 s cycles, 20% loss and an outage in about every second cycle, on a loaded machine, compared with what the clients received:

| code | cycles | billed, m3 | delivered | billed and not delivered | delivered and not billed |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 24 | 1,655 | 1,066 | 588 | 0 |
| the first rule for receipts | 2 x 24 | 2,137 | 2,041 | 149 | 52 |
| asking every device where receipts differ, without 17 cycles that were not recorded when the runs ended | 3 x 24 | 2,444 | 2,402 | 47 | 4 |
| with the receipts' own pace, without 1 such cycle | 2 x 12 | 896 | 865 | 32 | 1 |

In the last two rows, every excess was in a cycle in which devices were paused or cut off during the round. This is the likely cause of the 3.2% that a model tester could not trace.

**`duration_s` rests on one member's word.** No certificate can prove a time, and no sum depends on it.

**A cycle without a round can be `not_recorded`.** That is the safe side. It needs a change of the manifest or an unrecorded round beside the gap, where no certificate excludes a round.
