# A device that failed after it reported was billed

The manual admitted three limits of the ledger.

**A device that failed between its report and the result counted as released**, since one [receipt](released_after_cycle_end.md) stood for its region.
Each device now needs its own receipt, an entry in its region's summary of receipts, or a neighbor's word that it announced the result. Without any, it is unconfirmed, and `export` names it.
No record can be exact: a device that dies just before its offer and one that dies just after it send the same messages.

A model's comparison with the valve controller showed the reverse too: 15 of 15 devices that were paused during the round delivered after it, and were not billed. An absent device now counts by its own receipt, unless it has restarted.

The tests are in `crates/nexmoor-ledger/tests/ledger`: `a_device_that_fails_after_it_reported_does_not_count_as_released`, which was the expected failure, and `device_receipts.rs`. None covers a restarted absent device that offers the round.

Summaries that only confirmed let a recorder store 11% of a saturated mesh's rounds, and with denials 65%. Below a period of 10 s, a denied cycle is therefore stored first and corrected later, which stores all.

With 4,000 simulated devices, a cycle's fetch grew from 55 to 74 kB, and its delay from 41 to 54 s to 78 s. It also made [one failed device fail `verify`](silent_device_fails_verify.md).

Before this fix, seasons of 48 agents with 15 s cycles, 20% loss and an outage in about every second cycle, on a loaded machine, compared with what the clients received:

| code | cycles | billed, m3 | delivered | billed and not delivered | delivered and not billed |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 24 | 1,655 | 1,066 | 588 | 0 |
| the first rule for receipts | 2 x 24 | 2,137 | 2,041 | 149 | 52 |
| asking every device where receipts differ, without 17 cycles that were not recorded when the runs ended | 3 x 24 | 2,444 | 2,402 | 47 | 4 |
| with the receipts' own pace, without 1 such cycle | 2 x 12 | 896 | 865 | 32 | 1 |

In the last two rows, every excess was in a cycle in which devices were paused or cut off during the round. This is the likely cause of the 3.2% that a model tester could not trace.

**`duration_s` rests on one member's word.** No certificate can prove a time, and no sum depends on it.

**A cycle without a round can be `not_recorded`.** That is the safe side. It needs a change of the manifest or an unrecorded round beside the gap, where no certificate excludes a round.

**Closed.** Only a device's own [reports](../../decisions/billing.md) count, and its silence is unconfirmed: `a_device_that_fails_after_its_reading_is_unconfirmed_and_not_billed`.
