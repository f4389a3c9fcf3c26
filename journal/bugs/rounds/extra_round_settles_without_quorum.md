# An extra round settled on a side without the quorum

**Found by** a model tester, with the script `extra_round_settles_without_quorum`. After a binding round, 17 of 40 real agents were cut off, none of them a committee member. 30 s later, the other side settled a new round with 40 contributors and an empty `absent`.

**Cause.** A device counted as present if it had answered the latest full poll, however old that was.

**Fix.** Once that poll is older than `deadline` and a round timeout, the proposer probes a sample of the present devices before it proposes a new input snapshot. If too few answer, the round is a full poll, which lists the cut-off devices as `missing`.
[The decision](../../decisions/presence-sample.md) has the options, and what remains open.

**Cost.** Such a round takes 2 to 5 s longer at 250 and 1,000 devices, and 6 to 28% more bytes. Near the quorum, a failed check can delay it by minutes.

**Tests.** `an_extra_round_does_not_settle_on_a_side_that_lacks_one_device_of_the_quorum` fails without the fix. `an_extra_round_needs_no_full_poll_while_the_quorum_is_connected` guards its cost. The script now passes, with and without its trigger.
