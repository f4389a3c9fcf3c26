# Half a council waited for a save that the other half had left

Seed 2004 of the [operator histories](../../decisions/operator-histories.md) had two plans within 90 s of an epoch, and a partition. The rounds stopped for good, and the status named no remedy.

**Cause.** Seven council members had stored the next plan before the epoch's log began, so they had nothing to wait for and switched. The other eight had seen that log's first decision, and waited for its save. Neither log had a quorum. Every other exception to the wait can split a council in the same way.

**Options.** Any local rule on who waits has a boundary, and a partition can put half the council on each side. Letting one switched neighbor release a device would turn each exception into a confirmation for the whole mesh. Counting the new log's reports needs a proposer among the switched devices, and a route between them.

**Fix.** A council member that has switched without `StateSaved` floods its key. A device stops waiting once the remaining members are no quorum. An ordinary switch sends no such message.

**Test.** `fleet::state::recovery::a_council_that_half_its_members_have_left_ends_the_wait_for_the_state`.
