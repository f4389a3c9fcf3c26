# No round for a cycle, while the council lacked a repaired flooder

The [fault search](../../decisions/fault-search.md) found it (seed 1000965). Of five devices, one abstained after the loss of its disk, and one had stopped flooding.

**Cause.** A device readmits a flooder early only if it sees that the rounds are stalled: by a `missing` device, or by its own overdue record. The flooder's only neighbor had settled, and saw neither.

**Fix.** A member also counts the rounds as stalled once an endorsed proposal has been undecided for two round timeouts.

That test failed on 4 of 12 radio streams. The readmission waited for a full budget, and the shut-out device's own repetitions took half of the refill, so it came 25 s after the flood's end. It now waits only until the budget holds one honest burst.

**Test.** `a_former_flooder_is_readmitted_if_the_council_needs_its_vote`, which failed before.

**Cost.** While a decision is that late, a flooder that pauses is readmitted more often.

**Open.** A repaired device that sent invalid messages stays shut out for a period, also if the council needs it (seed 1004681, with two wiped disks of six). Ending that early would also lift its neighbors' label `corrupt_neighbor`.

That seed passes on 4f0df1f, but the bug remains. In `known_issue_a_repaired_sender_of_invalid_messages_stays_shut_out_although_the_council_needs_it`, the wiped device settled 303 s after the repair on 1fa3ab6, with a period of 300 s.

**Closed.** Using the link and trusting the neighbor were one flag. While no round can be decided, or one has `missing` devices, the link is now used again after a round timeout without an invalid message.
The accusation and the label `corrupt_neighbor` stay for the whole period, and one more such message shuts the link again. The test is now `a_repaired_sender_of_invalid_messages_is_readmitted_if_the_council_needs_it`.
