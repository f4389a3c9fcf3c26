# A reading missed the binding round after a rolling restart (K23)

**Found by** a model tester's checker, once, on 60 real agents with shards. 55 devices restarted in turn, until 5 s into a window. One had restarted 5.5 s before that window, and stored a reading in its second second.
The binding round listed it as present and counted its earlier input. The script `rolling_restart_misses_reading` showed the same in 1 of 3 runs of cc3574b1.

We repeated that load in the simulator, with random orders and intervals and windows of 8 to 20 s. One of 180 runs missed two readings, and its trace agreed with the earlier guess.

1. The device restarted 1.4 s before the window, and its boot's record left in a shard batch.
2. Its reading reached the collecting leader 0.9 s into the window. That leader confirmed it, and then restarted.
3. The storing leader got the boot's record again during its poll. So it told the new collecting leader that this device needed no poll.
4. The device repeated its reading when the receipt expired, 1.5 s after the proposal.

| cause | fix | test, which fails without the fix |
| --- | --- | --- |
| A record was marked as unsolicited only if its input was from after the window, since that input's time gave its cycle. A boot's record with an older input therefore answered the next cycle's poll. | Every record that is signed between two windows without a poll names its cycle, in seven spare bits. | `the_record_of_a_boot_before_the_cycle_makes_no_device_present` |
| A restarted collecting leader trusted the storing leader's list of heard devices, although its earlier boot may have confirmed a later record. That also lost the second reading of a window. | In the cycle of its start, it polls every device that it has not heard itself. | `a_further_reading_counts_although_its_collecting_leader_restarts_after_the_receipt` |

With two readings in a window, the same search then found [a third cause](decision_during_poll_loses_batch.md).

**Wrong turn.** The first form of the mark compared the monotonic time with the window's end. That instant lies before the start of a restarted agent, and was clamped to it, so exactly the boots stayed unmarked. The search passed anyway, because of the second fix; only the scripted test failed.

**A lead that did not repeat.** A tester saw 20 devices miss the binding round when they returned at the start of its window. In 80 simulated runs, 19 of 60 devices returned from a crash or a partition within 4 s of that start, and every reading of the window counted.

**Cost.** A restart of a collecting leader after its early batch has the shard polled again: the traced round took 13 s instead of 4 s. An unsolicited record without a new input or boot takes about 7 further bytes. The tag is part of link version 6.
`mixed` with 250 devices on Wi-SUN, seeds 71001 to 71012, had 96.6% timely answers with these fixes and [those of the quorum](earlier_records_count_as_presence.md), and 95.4% before. Three seeds differed: one fell from 95% to 85%, and two rose from 86% to 100% and from 61% to 77%.

**Still open.** A further reading whose own record is delayed past the poll [leaves its device present](second_reading_lost.md#still-open). Its leader gets the same messages as from a device with one reading. Only a record of every device after the window would tell them apart, and both attempts at that cost cycles.
