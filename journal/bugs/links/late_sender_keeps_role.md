# A device that sent its messages 5 s late kept its role, and delayed every cycle

Found by a model tester on 40 running agents with the radio `wisun` (`slow_leader_keeps_role`). With the firmware `replay` in the first leader, binding allocations took 60 to 64 s, against 12 s if it was silent. In the simulator a plain relay did the same.

**Cause.** A neighbor was slow only if both its echo and its link's round trip were late, and this link acknowledged in time. The echo mostly arrived just within the test's timeout of 8.7 s. The proposer's demotion came only after several cycles, since the resulting congestion and the returning links excused it, and no other role is demoted under a long period.

**Fix.** A neighbor whose echoes exceed a request's timeout twice in a row is degraded, and is tested until it answers in time. A leader's second test follows at once, and any other's in the next cycle. Echoes during congestion or at the start of a session do not count. [An earlier attempt](slow_leader_links_lose_cycles.md#failed-attempt) had half that limit, and lost the cycle after a partition.

My first version tested every late neighbor again at once. That made two devices late in `a_late_shard_leaves_the_other_devices_their_deadline_in_the_first_cycle`, which has no slow device. I had also used the links' own limit, which is about 6 s under MAC retries, and so missed most echoes. Treating the neighbor as failed would be faster still, but would cut off a slow device and all behind it.

**Results**, all of that first version, which finds a plain relay one cycle sooner. The tester's script takes 25 s. On 12 new simulated meshes of 20 to 100 devices, cycles 3 to 6 exceeded 30 s in 11 of 48 cases instead of 29.

**Test.** `a_leader_that_delays_its_messages_is_replaced_although_its_links_are_fast`.

**Cost.** One more test after a leader's late echo, and one in three local timeouts for a slow neighbor.

**What remains.** The cycle in which the fault begins after the neighbors' tests is late, by up to 135 s in those runs, and by 189 s if the mesh starts with it. Seven of the 11 late cases have a device that is a cut vertex, so every round still crosses it. The other four are one mesh of 60 devices with state, whose rounds take 25 s without any fault.
