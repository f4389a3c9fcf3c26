# A round that was committed after its cycle was charged

Found while [another fix](../rounds/boot_binds_ended_cycle.md) was tested. The council prepared a binding round, and the requests for its commit votes were lost until the cycle had ended. The round was then committed, and the balances and heads followed water that no valve could claim.

**Cause.** A proposer adopted any lock that it saw. I had believed that safety needs this, but it rests on the members alone: a decided round is locked by so many that no other proposal gets a quorum.

**Fix.** A proposer sets aside a lock whose cycle has ended, and offers a new proposal. It commits the lock only once more members than the council can spare have shown it, or after two further views. The voting rules are unchanged, and so is a workflow without state.

**Test.** `a_round_that_is_not_committed_within_its_cycle_charges_nothing`, with and without a blackout.

**Still open.** A round that those members have locked in time may be decided, and a valve may have claimed it. That valve and its site can then lose power, and look the same as if nothing had arrived. A refund would need a durable write at each site before any share leaves it, and a statement of nearly every site member afterwards.
So the state counts that round, like any water that is allocated and not claimed. `known_issue_the_state_counts_a_locked_round_that_reaches_no_valve` shows it.

**Cost.** After an outage in a commit, the first round can take up to two further views.
