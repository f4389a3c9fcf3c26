# Records that delay the binding round

## Problem

A healthy cycle of 1,000 devices has 1,000 records and no receipt. We counted both in traces on Wi-SUN, by cycle and phase, to find what is left of [loop 1](repair-traffic.md#the-loops).

| trace | records, receipts until the binding round's end | cause |
| --- | --- | --- |
| `mixed`, 56 cycles of eight seeds | mostly 850 to 1,500, and up to 430 | Receipts no longer expire in a late round: at most 29 records are repetitions. |
| its seed 61003, the first cycle without faults | 2,190 and 650 in the first 30 s | The outcome of an earlier round arrived 14 to 18 s after the window. It showed no device's reading, so each repeated its record, and the cycle took 70 s. Seed 61011 has the same burst after a round without a result. |
| `streaming`, seed 61001 | 1,690 and 1,550 | Nearly every device has a client that has waited since the previous cycle, so each record asked for a receipt. |
| `mixed` with only `busy_sensors`, seed 61005 | 1,420 and 400 | A shard closed its last batch although a device that it had heard was in a burst. The burst's final record needed another batch, and the third such batch waited 4 to 7 s for a postponed confirmation. |

## Rules

| rule | test |
| --- | --- |
| 1. An outcome has a record repeated only if the cycle is bound, or its round has a result from after the window. | `an_outcome_that_precedes_the_full_poll_has_no_record_repeated` |
| 2. With shards, a waiting client is left to the scheduled round once that is next. Its device signs no record for that change. | `an_unsolicited_record_of_the_previous_cycle_is_replaced_only_for_the_poll` |
| 3. A provisional record makes the collecting leader wait for its device again. | `a_poll_waits_for_the_end_of_a_burst_that_follows_an_answer` |
| 4. Unconfirmed batches hold back no other until the poll's deadline. | `a_further_reading_of_the_window_waits_for_no_confirmation` |

Each figure is the last device's time in a binding round of 1,000 devices, from one binary with switches.

| case | without | with | mean |
| --- | --- | --- | --- |
| rules 1 and 2, and [the presence check](presence-sample.md): the warm cycles of `streaming`, seeds 61001 and 61002 | 25.7, 30.2, 31.9, 21.7 s | 21.2, 21.0, 27.6, 18.4 s | 27.4 to 22.1 s |
| rules 3 and 4: five cycles of `busy_sensors`, seed 61005 | 21.9, 18.0, 16.1, 17.5, 17.6 s | 17.1, 17.3, 18.8, 17.4, 18.1 s | 18.2 to 17.7 s |
| the same, seed 61006 | 21.0, 16.9, 17.0, 20.3, 22.1 s | 19.4, 16.8, 18.2, 17.3, 15.1 s | 19.5 to 17.4 s |

Two seeds show little by themselves, so the rules rest on the traces. Rule 1 was not measured alone.

On commit 27fa3062, `streaming` had 100% timely answers on the unused seeds 61003 and 61004, and its slowest cycle took 23.9 s.

`steady` with 4,000 devices still misses its 30 s there: seeds 61001 and 61002 take 31.2 and 62.7 s in the first cycle, and 25.6 and 30.1 s in the second. Its aquifer needs a phase, so each round takes 15 to 23 s after its proposal.
In the cycle of 62.7 s, the binding round listed 11 devices as absent, and a second round followed.

## Not built

- **No record during a burst.** Only its last record counts, but about 2% of the devices of `busy_sensors` have bursts, so this saves a tenth of the records. A lost final record would then cost a more recent reading.
- **Holding every unacknowledged record of the previous cycle until the poll.** It would save 230 provisional records at the start of a window after a late round. But the leader takes an old record as the poll's answer unless it is marked as unsolicited, and a lost reading would then go unnoticed.
