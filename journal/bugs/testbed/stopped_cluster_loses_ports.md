# A stopped cluster lost its ports to the next one

**Fixed, with a cause by reading.** A model saw `a_resumed_launcher_waits_for_the_agents_of_the_killed_one` fail in 1 of 4 runs, with "Address already in use".

**Cause.** Every cluster of one process searched for free ports from the same block on. So a new cluster took exactly those that a stopped one needed to resume. A child that another thread has forked may also hold the block's lock until its `exec`, as with [the directory's lock](launcher_lock_outlives_cluster.md).

**Fix.** Each reservation starts at another block, and a resumed launcher waits up to 3 s for its lock.

**Test.** `a_new_cluster_leaves_the_ports_of_a_stopped_one_free`. It was not run without the fix. The wait has no test.

**Cost.** The error for ports that are really taken comes 3 s later.
