# No proposer ran the binding round again after a power failure (fixed)

A model found it in the [traces of real agents](late_recoveries.md#traces-of-real-agents). All 24 devices restarted after several reconfigurations in one cycle, and had no binding answer for the rest of it.

**Cause.** Only the leading proposer ran a replaced binding round again. It lacked that round, and still refused fetches after it had been [sent the decision](binding_rerun_stalls.md). By a reading of the code, it had pruned that round's configuration.

**Fix.** Once another member has fetched the round and it has stalled, the proposers that hold it run it, one after another. They run no iteration, since two drivers would split the votes.

**Test,** in `resilience/collecting/restarted_leaders.rs`. `another_proposer_runs_a_binding_round_that_the_first_cannot_follow` drops the decisions instead of pruning a configuration. The answer is still missing after 100 s without the fix, and takes 27.8 s with it.

**Cost.** Where the leader's phase takes over a phase timeout, a second proposer repeats its requests.
