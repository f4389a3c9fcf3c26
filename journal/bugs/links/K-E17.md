# Open: the root cannot move away from dead links

An [earlier trace](../../decisions/recovery.md#what-is-left) found sites over 60 hops from the root behind a dead bridge.

**Measured** by a model on 1fa3ab6, on a simulated ring of 60 devices with 60 ms a hop, in which one link of the first proposer is dead. The ranges are of three cycles:

| seed | intact ring | dead link | a plan of the chain, without the ring's last link |
| --- | --- | --- | --- |
| 1 | 16 to 19 s | 75 to 78 s | 15 to 17 s |
| 2 | 13 to 15 s | 35 to 36 s | 13 to 14 s |
| 3 | 18 to 20 s | 37 to 38 s | 13 to 16 s |

**Wait or airtime?** Mostly neither, but the latency of the detour. In the trace of seed 1, the prepare and the commit phase take 7 s each, which is one round trip around the ring. The batch and each stage take about two.
The `unlimited` radio still needs 51 to 54 s. Every member is reachable, so none is replaced.

**Test.** `known_issue_a_dead_link_within_the_root_misses_the_deadline`. No fix was attempted.
