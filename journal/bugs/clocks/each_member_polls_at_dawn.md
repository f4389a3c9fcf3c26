# At dawn, each council member polled the clocks by itself

Found by a model tester, on 4,000 real agents whose [launcher had made the clocks jump](../testbed/launcher_clock_jumps.md), and then in the simulator after an outage of a whole cycle. The first binding round took 19 s longer at 1,000 devices on Wi-SUN.

**Cause.** After a gap, a member polled 32 devices before it voted, and began only when the ballot arrived. That was 479 requests and their replies, all through the center and all on the critical path.

**Fix.** The proposer has a majority of the sample sign one time, as soon as it runs, and sends the council that certificate. [Cold starts](../../decisions/cold-starts.md#one-check-of-the-clocks) has the design.

**Test.** `the_council_polls_no_clock_after_an_outage_of_the_whole_mesh`. `wrong_clocks_around_most_of_the_council_are_still_a_minority` holds as before.
