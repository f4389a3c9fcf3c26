# A relay that altered routes passed its test

Found by a model tester in the simulator. With the firmware `misroute` in a site member of 60 devices on `wisun`, cycles took 50 to 141 s.

**Cause.** The relay test only had to return. Its route, trail and failed links were not compared, although the sender knows them.

**Fix.** An altered test does not count as returned, and makes the neighbor degraded for 8 cycles, so that routes avoid it although some of its tests pass.
I first counted it as an invalid message. That made five weak neighbors partial with `corrupt_neighbor`, although a wrong route cannot change a value.

**Results.** The tester's seed takes 56, 31, 36, 44 and 28 s instead of 50, 84, 54, 141 and 89 s. On 12 new meshes, cycles 3 to 6 exceeded 30 s in 4 of 48 cases instead of 7. In one of them, with a cut vertex, the fault's first cycle took 71 s instead of 19 s.

**Test.** `a_leader_that_alters_the_routes_of_relayed_messages_is_replaced`.

**What remains.** Firmware that spares the test is not found. The tester's seed with `mutate` takes 32 to 101 s instead of 30 to 198 s. I did not trace it.
