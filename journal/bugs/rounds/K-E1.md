# Open: cycles of `field` are late at 4,000 devices

Found by the project's own benchmark: 87% on time, and 61% in the worst seed. On b722bf3, seeds 102 and 103 have 100%, and seed 101 has 67%.

**Traced** by a model on b722bf3, from the items that the devices of seed 101 send. A farm near the root is cut off during cycles 6 to 8, which take 55 to 62 s. Times are from the end of the input window:

| cycle | hops from the proposer to the farthest computing leader | proposal | first phase | second phase | last device |
| --- | --- | --- | --- | --- | --- |
| 5 | not counted | 8.5 s | 12.7 s | 16.4 s | 26.5 s |
| 6 | 66 | 14.9 s | 30.9 s | 42.2 s | 58.5 s |
| 9, with the farm back and 17 devices off | 39 | 11.2 s | 20.8 s | 27.4 s | 39.7 s |

**Wait or airtime?** The airtime and latency of a detour, as in [K-E17](../links/K-E17.md). In cycle 6, three regions' aggregates each need 4 to 5 s to reach the proposer, and those of sites within 8 hops at most 1 s.
Every region's first aggregate is from the leader that was asked first, so the phase does not wait for a failover.

**Timeouts add traffic to the detour.** Nine computing leaders fetched the endorsement while it was in transit. Each had sent its aggregate before the proposer sent the reply. Five further members were asked as well.
Then 14 of 17 collecting leaders fetched the computation, and each reply held the whole decision. What those copies cost was not measured.

**Test.** `known_issue_a_dead_link_within_the_root_misses_the_deadline` shows a detour on 60 devices. None covers the detour to a site or the copies. No fix was attempted.
