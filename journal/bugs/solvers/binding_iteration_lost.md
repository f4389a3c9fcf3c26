# The binding heads of an iteration were lost in a power failure

The [fault search](../../decisions/fault-search.md) found it in 27 of 3,000 seeds, once it required every binding answer. The binding mean and allocation returned, and the heads stayed `in_progress` until the cycle ended.

**Cause.** Conclusions and an iteration's values were only in memory. An iteration can stop at many values, so root members sign one for a round, and signed none after a restart.

**Fix.** From its first iteration on, members store the binding round's conclusions and values, before they vote for its outcome (`pipeline/persistence.rs`). Root members store what they have signed, so they can sign the round's further phases after a restart.

**Tests.** `the_binding_heads_of_an_iteration_return_after_a_power_failure` and `a_replaced_binding_round_has_the_same_heads_after_a_power_failure` fail without the fix. The search now requires the binding heads once any device has settled them.
After a restart of all of 16 running agents, none had its heads within 39 s before the fix, and all had the same heads after 15 s with it.

**Cost.** A member writes its state once more for each conclusion of such a round, and stores up to 100 kB. Larger values are not stored. A build without this fix takes such a state for damaged.

**A bug that the new timing exposed.** A former stand-in still held poll replies of the previous cycle, and put them into a later batch. Members with hung disks then counted as present and returned to the root. Such records are now dropped; without that, `an_iteration_settles_after_the_writes_of_three_root_members_hang` fails.

## Still open

An iteration that has not finished can still be lost: 8 of 1,000 seeds. In three of the four that we traced, the proposer restarted, and the round for the boots had a new basis. Hosts iterate only for the latest basis. In the fourth, a wiped disk left a root of three without its quorum.
Hosts could return to the binding round later, but its values would then follow those of a later round, against the order of versions. That was not built (`the_binding_iteration_outlives_a_power_failure_with_a_new_input`).

**Since then,** the binding iteration now goes on beside later rounds, so no decision waits for it ([jacobi-round](../../decisions/jacobi-round.md)).
