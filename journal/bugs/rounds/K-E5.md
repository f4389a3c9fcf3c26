# Open: `steady` is late at 4,000 devices

Found by the project's own benchmark: 43.9 s with `direct` and no outage. On 1e0f550, seeds 101 and 104 were late, and three others took 20 to 27 s.

**Traced** by a model on b722bf3, from the sent items. Times are from the end of the input window:

| seed, cycle | proposal | first phase | second phase | last device |
| --- | --- | --- | --- | --- |
| 101, 0 | 7.1 s | 15.1 s | 20.9 s | 32.1 s |
| 104, 0 | 7.9 s | 24.4 s | 34.0 s | 43.8 s |
| 104, 1 | 9.4 s | 20.9 s | 28.9 s | 40.3 s |
| 104, 0, with the same plan and no corrupt device | 6.3 s | 9.4 s | 12.8 s | 20.2 s |

**Wait or airtime?** In seed 104, the airtime and latency of a detour, as in [K-E1](K-E1.md), and not the stiff aquifer. The routes around the corrupt devices put the computing leaders of two regions 44 to 49 hops from the proposer, instead of 7 to 10.
In cycle 0, the other 14 aggregates of the first phase had arrived after 13.1 s. An aggregate needs 3 to 5 s on the detour.

Both leaders fetched the endorsement. In cycle 0, the proposer also turned to two other leaders while the first ones' aggregates were in transit. Cycle 1 has no such failover, and is late too.
In seed 101, each region's aggregates are from one leader, so there is no failover either. Its hops were not counted.

No fix was attempted for this entry, and it has no test of its own.
