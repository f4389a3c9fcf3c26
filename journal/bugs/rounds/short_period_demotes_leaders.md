# A period that is shorter than the rounds bound hardly any cycle

`another_device_records_most_rounds_of_a_saturated_mesh` failed with one bound cycle in 300 s. It has 40 devices and a period of 3 s.

**Wrong guess.** The replacement of expired locks had just been added, but that workflow has no state. An earlier build was no better: six seeds bound 13, 25, 0, 1, 8 and 24 cycles in 180 s. The test had passed by chance.

**Causes,** from a trace:

1. Each decision arrived after its cycle, so no member's clock ever matched a bound cycle. The proposer therefore had the time certified in every cycle, which took about a tenth of the airtime.
2. A member that got a proposal just after its cycle took that for a wrong clock, and [polled the others](../clocks/late_proposal_starts_polls.md).
3. No leader can serve each cycle of such a mesh, so the proposer was demoted after 6 s. Its successors are farther from the center, and were too late for nearly every cycle.

**Fix.** A cycle matches the clock until a round timeout after its end. Where a cycle leaves less than one phase, a leader is demoted only after three round timeouts without a binding round.

| with the fixes of | bound cycles in 100 s, seeds 1 to 8 |
| --- | --- |
| none | 1, 4, 1, 6 (four seeds) |
| 1 | 1, 14, 1, 4, 7, 1, 0, 0 |
| 1 and 2 | 1, 16, 1, 16, 15, 0, 1, 1 |
| **all** | 15, 16, 14, 16, 15, 13, 13, 12 |

The last row also has the [fix of the stand-ins](stand_ins_repeat_summaries.md).

**Cost.** At such a period, a leader that does no work is demoted two round timeouts later.

**Tests.** That one, unchanged, and `a_binding_round_that_is_decided_after_its_cycle_ends_the_doubt_of_the_council`.
