# Members fetched operands that were still in a relay's queue

`a_slow_radio_recovers_under_a_short_period` failed on seed 31 again, after [an earlier fix](../clocks/late_proposal_starts_polls.md). That seed bound none of five cycles.

**Cause.** Eight of the 16 members are behind one relay, which held 10 to 24 kB. A short request overtakes its operands of 1 kB there. After 3.3 s, each member fetched them.
The leader's own queue was short, so it answered each fetch with a copy for that member, and a stand-in did the same. Those copies delayed the next operands. Records and batches, with their copies, were nearly half of that relay's bytes.
The relay did report its queue, but only a mesh with collecting sites added that report to the wait for an operand. An [earlier trace](slow_radio_stays_saturated.md) had shown this in seed 7, and left it.

**Fix.** Every mesh adds it. Without a reported queue nothing changes. A repeated request starts a fetch under the same conditions as before.

Of seeds 1 to 299, these leave some device without the binding answers:

| variant | third cycle | fourth | fifth, which the test asserts |
| --- | --- | --- | --- |
| before | 122 | 18 | 31, 163, 242, 266 |
| **The wait includes the reported queues.** | 94 | 5 | 163 |
| the same, and a repetition starts no fetch during congestion | 88 | 5 | none |
| both, and a recently congested leader answers fetches once in a timeout | 83 | 4 | none |

The last two rows differ from the second by no more than chance. In them, a corrupt relay that feigns a queue could prevent every fetch, and a spare member would wait for operands that nobody has sent. The leader's rule alone did not rescue seed 31.

**Cost.** During congestion, a member fetches a lost operand later, by at most a round timeout, or on the leader's repetition.

**Left.** Seed 163 is not traced. In seed 31, late proposals also started polls of the clocks, and the stand-in led batches of its own. Neither is changed.

**Tests.** That one, unchanged, and `a_reported_queue_delays_the_fetch_of_an_operand_except_for_a_repetition`.

With the fix, no cycle is late in the 12 seeds of `known_issue_some_cycles_of_masts_miss_the_deadline`. That issue remains, in 12 of 180 cycles of seeds 1 to 60, so the test now tries those until one shows it.
