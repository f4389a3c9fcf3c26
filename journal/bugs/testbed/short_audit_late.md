# The short audit took over 30 s to recover from empty disks

Seen in 1 of 5 runs of the audit on 12 devices; it is K-E12 under default settings.

**Cause.** `auto` chose Jacobi. Hosts that return with empty disks need a new basis, a new basis waits for the binding iteration, and that iteration lacks those hosts until it has stalled, 20 s later. The planner's worst case had no term for that wait.

**Fix.** `auto` adds the stall, which is the iteration's timeout and one round timeout, to the time that must fit the `deadline`. The audit's mesh now uses `direct`. In one run before and one after, on a busy machine, its recoveries
took 10.4 and 10.5 s, and then 7.1 and 5.1 s. With `method = "jacobi"` the wait remains; see [K-E12](../solvers/K-E12.md).

**Test.** `auto_chooses_direct_if_a_stalled_iteration_would_miss_the_deadline`.

**Not chosen.** Ending the binding iteration at once for a returning device would cost that cycle its heads.

**Cost.** With the default deadline, `auto` now selects Jacobi only on very small, fast meshes.
