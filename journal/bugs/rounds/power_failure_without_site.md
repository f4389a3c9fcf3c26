# A region recovers late from a power failure without its collecting site

Open. Found by a model tester on real agents, as a regression of 4dfae92, which [stores the binding iteration](../solvers/binding_iteration_lost.md). All devices restart after that iteration, and three to five members of a collecting site stay off. With five off, 60 agents had their allocation after 74 and 78 s, against 39 s in 821a470. 30 agents had their first mean after 35 s, against 12 s.

**Cause.** Every member restores the iteration's conclusion, but only the collecting site holds its details. The other sites refuse the release, and ask for the details only after a device's fetch. If no member has them, the round runs again before any outcome confirms a boot. In a simulation of 40 devices with five off, the first request for the details came 19 to 26 s after the boot, and the new round 6 to 9 s later.

**Failed attempts.** Seconds until all live devices have their binding allocation in that simulation, over six seeds:

| variant | three off | five off |
| --- | --- | --- |
| unchanged | 23 to 34 | 30 to 38 |
| run the round again without waiting for the details | 24 to 34 | 29 to 36 |
| count the details as lost once the collecting site is unreachable | 23 to 34 | 29 to 36 |
| the other sites accept the release, and fetch the details at once | 21 to 27 | 28 to 33 |
| release the latest round without its iterated stages | 23 to 34 | 25 to 33 |
| control: `direct` | 19 to 28 | 19 to 25 |

None reaches the control with five off. The second and fourth attempts together took 22 to 30 s. They were not kept: a device would treat its latest outcome as complete without the heads, as in [another open bug](../solvers/binding_heads_not_refetched.md). The third and fourth were not tried together.

**Test.** `the_allocation_returns_in_time_after_a_power_failure_without_the_collecting_site` is expected to fail.

**Why that commit stays.** Without it, every power failure loses the binding heads of an iteration. This delay also needs the loss of a site.

**Since then,** the leader of each other storing site now keeps a copy of the iteration's values ([jacobi-round](../../decisions/jacobi-round.md)).
