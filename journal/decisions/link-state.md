# What link state costs under lasting faults, and what it does not explain

## Problem

`mixed` with 1,000 devices on Wi-SUN was 76% on time. An oracle with free, global link state had once gained 10 points, and reports had been [a third of a collapsed cycle](repair-traffic.md). The plan was to gather and distribute link state in the round's shape, a bounded number of times in a cycle, and to delete the spreading of each event.

**That was not built, since the traces did not support it.** The reports still follow the traffic. All figures are single simulations at commit cc3574b1, unless a table says otherwise.

## What the late cycles showed

For 17 late or nearly late cycles of seeds 61002 to 61005 and 61009 to 61012, each arrival up to 35 s after the window was compared with the shortest path over the links that really worked.

| question | answer |
| --- | --- |
| Are routes longer than necessary? | Hardly. Records took 0.1 to 0.6 hops more than the shortest working path, of 4 to 6, and shard batches 0.1 to 0.9. The window's polls have taught the leaders their routes by then. |
| Do the items between leaders wait on dead links? | On 0 to 4 links in a cycle, and on 8 to 10 where a farm died during the round. Most of those failures were seconds old. |
| Does congestion fail working links? | Rarely: 2 to 3% of the verdicts of four seeds were false. So loop 5 of the repair traffic needs no rule. |
| What do reports cost? | 10 to 18% of the busiest relays' bytes in a cycle of restarts, and up to 0.5 MB of the mesh's bytes until 25 s after the window, or 1 MB in a collapse. A boot causes about 25 kB. |
| Which reports? | 40 to 55% travel back along traffic, 15 to 20% complete the evidence of a death, and 20 to 45% are later versions. No kind of item causes over 8% of the first. |

The cycles were late for other reasons:

| cause | example: seed, cycle | what followed |
| --- | --- | --- |
| A collecting site had been replaced outside its shard. | 61010, 2 | [fixed](../bugs/rounds/collecting_site_leaves_its_shard.md) |
| A late root held every summary, and waited 20 to 40 s for announced batches. | 61002, 2; 61011, 4 | a matter of the root's gathering |
| The selection of new members waited for several waves of probes. | 11413, 0 and 1 | below |
| Failures had put a shard or a voter 30 to 60 hops away, behind one bridge. | 61003, 0; 61012, 4 | open. No knowledge shortens those routes. |
| A partition or the death of the central farm began during the round. | 61003, 5; 61011, 2 | open. An envelope finds the links of a cut one after another, in about 4 s each. |

A map of all links would cost only 220 bytes for 1,000 devices. But it would replace no report of a fresh failure, and the old failures are already known where they matter.

## Adopted

**Two failed links depose a leader.** A neighbor whose link to a leader fails also names it as degraded for a round timeout, and two such reports go to the leader's senders.
The first form also deposed leaders that ran, as [had been feared](failure-detector.md#not-built). In `mixed` with 250 devices, seed 61010, rain took two of a leader's five links. Its shard then had two leaders, and cycle 1 took 40 s instead of 13 s. So a member now answers each link test with a confirmation, and a neighbor that has such an answer does not name it. That shard then keeps one leader, and on later code the cycle takes 20 s.

| killed 5.7 s after the window in `valley`, 1,000 devices, seed 21 | second failed link | last failed link |
| --- | --- | --- |
| the proposer | 2.6 s later; its successor asked the regions after 3.5 s | 6.9 s later |
| a region's leader | 6.6 s later | 9.5 s later |

The tests are `two_failed_links_depose_a_leader_whose_other_neighbors_report_nothing` and `a_leader_that_answers_the_link_tests_is_not_named_for_two_failed_links`.

**One wave of probes covers a whole island.** In seed 11413, 10 of a region's 15 members were dead or among 94 devices that were cut off. Each wave of 64 candidates took three timeouts at the proposer and its witnesses, about 35 s. The root now adds all unreachable devices among the 256 nearest at once, which costs no probe beyond the first eight.
Together with the [other limits on probes](../bugs/rounds/partition_displaces_the_proposer.md), cycle 0 binds after 214 s instead of never, and cycle 1 has a median of 30 s instead of 250 s. The rules were not measured apart, and this one has no test of its own.

**The failed links are also a bit set,** since each search of the graph tests every link. Its gain in CPU time was not measured.

`mixed` with 250 devices, seeds 61001 to 61012, went from 94.9 to 97.4% on time with these rules and the other changes up to 27fa3062. These rules alone ran only on single seeds.

## Rejected

| option | result |
| --- | --- |
| A relay repairs the route of health reports, delivery reports and fetches without telling their sources. | 3.3 MB of reports instead of 3.4 MB in four cycles of 61011. |
| **Probation.** For two `deadline`s after a neighbor's boot, a report keeps naming its link as failed, unless an envelope arrives over that link. `experiments/link_state/probation.patch` applies to 0c717d85; `NEXMOOR_EXPERIMENT=5` turns it off. | Five cycles of seeds 61002, 61003 and 61011: 20.3 MB of reports instead of 21.6, as many waits on dead links, and 82 instead of 78% on time, which is within the noise. A booting device uses half of its links within that time, and those are the ones that others care about. It needs a field in each echo. |
| With probation, a relay also bypasses a neighbor that has just booted, by up to 5 hops (bit 3 of that patch). | 89 instead of 91% on time in 61002. |
| A link under a link test is probed after one timeout of its data instead of three. And a device sends again, on a detour, the round's items that a neighbor had acknowledged shortly before its link failed. `experiments/link_state/failover.patch` has both, for 27fa3062; `NEXMOOR_EXPERIMENT=6,7` turns them off. | The deaths of a region's leader, the proposer and a relay ended the round after 27.4, 20.7 and 26.7 s, against 25.5, 20.7 and 24.6 s without. The scripted loss of a summary in a relay was not repaired, probably since no later frame found that relay dead. |
| Selecting members by reported links. | Not tried: reports could then draw members, which the collusion bound forbids. Only certified deaths and the manifest's alternates steer a selection. |

## What stands in the way

- A report has a signature of 64 bytes for a few bits. Only a statement for a whole shard would be much smaller, and its author could then cut off any device of that shard.
- The goal of 8 s for a failover is missed. In the two runs above, the undisturbed region settled after 12 s, and the deaths added 13 and 20 s, of which detection was 3.5 and 7 s. The rest is the successor's repeated work, over the few links that it has left.
- A failed link inside a committee, or between a shard and its site, replaces nobody.
