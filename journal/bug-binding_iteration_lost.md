# Open: an interrupted iteration of the binding round never ends

The [fault search](fault-search.md) found it in 27 of 3,000 seeds, once it required every binding answer. Of the 18 that were minimized, 15 have a restart of all devices, and 3 have several failed or emptied hosts.
The binding mean and allocation return, and the latest round settles all stages. The binding heads stay `in_progress` until the cycle ends. It takes `jacobi`, `block_jacobi`, or `auto` where that selects one of them.

**Cause.** Conclusions and an iteration's values are only in memory. An iteration can stop at many values, so root members sign one for a round, and none after a restart. Hosts iterate only for the latest round.

**No fix was built.** A second run, or `direct`, could give the round a second result. A fix has to store each conclusion and its values before their release, which changes the stored format.

**Test.** `known_issue_the_binding_heads_of_an_iteration_return_after_a_power_failure`. After a fault, the search therefore requires binding heads only with `direct`.
