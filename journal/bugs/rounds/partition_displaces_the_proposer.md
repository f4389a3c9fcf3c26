# After a partition, a device 28 hops from the center led the rounds

A model found it in the trace of `canal` with 1,000 devices on Wi-SUN, seed 61001, which is cut in half for one cycle. The cycle in which the cut ends settled after 261 s, and the next after 41 s.

**Causes.**

1. The side with the council replaced all of the second root, which was on the other side. A root avoids the other root's farms, so the new one lay 28 hops away.
2. The proposer's neighbors took the cycle without a quorum for the proposer's fault, and demoted it for 32 cycles. So that distant root led.
3. Both roots and their witnesses probed every member on the other side, again after each full poll. When the cut ended, the replies were a third of the busiest relays' bytes: 50 of 146 kB.

**Fixes.**

1. Without a quorum, a root that has no live member stays as it is. The other root decides, and repairs its own members as before.
2. A cycle in which a round has lacked a quorum counts as disturbed. Like congestion, that excuses a leader for at most four cycles, since a corrupt one may leave devices out.
3. Without a quorum, no collecting member is probed, since no such round replaces one. An unheard member that becomes reachable gets the time for the next full poll before it is probed, as only the members of a stalled region did before. A witness stops probing a device that has answered.

**Result.** Those cycles settle after 149 s and 24 s. The rest of the first is the recovery round's wait for notices and fetched outcomes.

**Tests.** `a_root_without_a_live_member_is_replaced_only_with_a_quorum`, `a_partition_without_a_quorum_degrades_no_proposer` and `few_of_the_returning_devices_answer_probes_when_a_partition_without_a_quorum_ends`.

**Cost.** A side without a quorum has only one root. If five members of that root die at once, that side decides nothing until the partition ends.
