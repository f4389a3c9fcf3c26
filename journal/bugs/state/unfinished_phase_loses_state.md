# Partly open: an epoch lost the state of a round with an unfinished phase

Found by the developer of the log migration, and kept as an expected failure.

**Evidence.** The valves had their shares, a later phase of that round never ended, and the council lost its quorum. After the epoch, every balance and head was `state_lost`.

**Cause.** A site member computed the next state only after every stage had ended, apart from iterations. That included stages that no state reads, and the aquifer, which can defer its step.

**Fix.** The state that a member writes for an unfinished iteration now omits those stages too. The omitted set follows from the round's header, so all regions write the same state. It costs a site member one further disk write in a cycle whose heads take a phase, and nothing after a hit.

**Test.** `an_epoch_continues_the_state_if_no_site_has_finished_the_last_binding_round` and `an_epoch_defers_the_pumping_of_a_round_whose_heads_are_unfinished` compare the continued state with a central solver.

**What remains.** Some region's sites never learn the allocation, and the old log ends. [The decision](../../decisions/state-across-losses.md#a-round-whose-allocation-some-site-lacks) has the attempt that failed.
