# A stage that failed or waited in one binding round lost its state (K4)

Found by a model tester on running agents (`partial_share_loses_heads`), and by a model's review of the docs (K4). One share that was `not_converged`, or one row outside its valid range, lost all heads. With `curtail`, irrigation then stopped until the operator typed them in.

**Cause.** Any failure of a stage with its own state set that state to lost. After a speculated solve, a partial share lost it in its own region.

**Fix.** Such a stage keeps its state. `linear_solve` also keeps that cycle's pumping and its number, and the next binding round takes that step at its own time. That round cannot fail for the same causes: it checks no range, and counts each share that was computed, as an allotment does. Its heads are `state_pending`. After a speculated solve, each region uses the shares that the root has used.

**Wrong guess.** I first let deferred cycles add up. With heads that stay out of range, all pumping then moves to the first of those cycles, the model recovers, and wrong heads settle.

**Tests.** `a_partial_share_defers_the_pumping_of_its_cycle` and `heads_outside_their_valid_range_keep_the_state_and_every_cycle_of_pumping`. No test has a partial share in a speculated solve.

**Cost.** The heads are partial for one further cycle. With `curtail`, that cycle has no water; see [K22](K22.md).
