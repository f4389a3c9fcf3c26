# `curtail` read older heads after an abandoned iteration (K22)

Found by a model in an earlier trial: the settled shares were 4% from the central solver's. The simulator's oracle had accepted them.

**Cause.** The heads of an abandoned iteration cannot be recomputed, and `previous.STAGE` silently gave those of the binding round before.

**Fix.** While a state has a deferred cycle, the stages that read it are `state_pending`. The aquifer does not wait for them: it completes the deferred step, and takes its own without pumping.

**Tests.** The oracle of `fleet::state` no longer accepts the older heads. `an_iteration_that_never_finishes_does_not_hold_back_a_manifest_update` and `a_binding_round_that_a_blackout_interrupts_counts_exactly_once` reach the case.

**Cost.** With `curtail`, the cycle after a deferred one has no water. `method = "auto"` still never iterates under `curtail`, so an outage causes that only with an explicit Jacobi method.
