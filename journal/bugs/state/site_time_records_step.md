# One site's wrong clocks could record a backward step

Found by reading, after a model tester had seen such a round (`minority_clock_stops_state`). A site booted with clocks that were two periods behind, and its clock poll failed. Its summary gave the round that time, and the states recorded a backward step.

**Cause.** The root refused a summary from the future, but allowed one from the past three periods for delays.

**Fix.** In a workflow with state, a proposer or council member takes no time that lies over three round timeouts before the previous round's, unless its own clock has gone back too.

**Test.** The last case of `a_site_that_boots_with_wrong_clocks_gives_no_round_its_time`.
