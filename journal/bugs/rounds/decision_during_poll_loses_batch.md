# A round that was decided during the poll lost a shard batch (K23)

**Found by** the search for [the rolling restart's miss](rolling_restart_misses_reading.md), after that fix, once half of the devices took two readings in a window. In 3 of 95 simulated runs, the binding round listed a device as present on its earlier reading.
No fault had touched those records. One of the runs also listed 11 working devices as absent, and two took 22 s.

**Cause.** In each trace, a round for earlier restarts was decided in the last seconds of the window, while the shards were being polled.

1. A batch that was packed against the former table arrived after that decision, so the storing leader had to fetch it unpacked.
2. The collecting leader took that round's outcome, or the next round's poll, as the confirmation of the batch, and dropped it.
3. The next poll listed a device with an earlier reading as heard. The others had answered already, so nobody sent their records again.

| fix | test, which fails without the fix |
| --- | --- |
| An outcome confirms the batches of a window's poll only if its inputs were fixed after that window. A further poll of the same cycle confirms only the records that it lists. | `a_round_that_is_decided_during_the_poll_confirms_none_of_its_batches` |
| A batch with a further reading of the cycle is repeated until it is confirmed, also if the earlier reading has left before the poll. A new poll puts each such reading into its own batch too, which could otherwise overtake it. | `the_batch_that_ends_a_new_poll_holds_each_unconfirmed_further_reading` |

The three runs now count every reading and take 6 s. In 122 further runs of that search, every reading of the window counted.

**Cost.** One confirmation for an early batch with a further reading. A cycle with one reading for each device and no other round sends the same messages as before.
