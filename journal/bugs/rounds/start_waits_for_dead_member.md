# The first start waited a round timeout for one dead member

Found by reading the code, once the simulator could [start a mesh over the radio](../../decisions/cold-starts.md). A round timeout is a minute or more on Wi-SUN, so the first cycle was late by that much.

**Cause.** The poll of the council's disks ended only when all members had replied, or at its deadline.

**Fix.** It also ends after a phase's timeout if more than a quorum has replied, and all paths to the others have failed. A member that the start does not list votes after the first round that reaches it, as before.

**Test.** `a_start_does_not_wait_a_round_timeout_for_a_dead_member`.
