# Open: MAC retries make a shared channel late

Recorded in the project's [own notes](../../decisions/link-prediction.md#mac-retries): 9 of 24 seeds of 60 devices took over 60 s.

**Traced** by a model on b722bf3: `valley` with 60 devices on `shared`, `mac_retry_count = 7` and `frame_overhead_bytes = 90`. Seeds 1 to 24 take 32 to 127 s, and seven of them over 60 s.

**The cycle is airtime.** In 23 seeds, at most 13 of the 212 to 318 items of the first 100 s are repetitions or spare copies. The radio counts two to three collisions for each frame, and the busiest device sends 200 to 456 kB.
In seed 1, which takes 71 s, the records need until 14 s after the window, each of the council's two votes takes 7 to 9 s, and the outcome needs 19 s to reach the last device.
Seed 18 is the exception, with 127 s. The devices turned from their working leader to another member 20 s after the window, and sent their records again.

**The failover is a wait.** The first proposer was killed 0.5 s after its proposal. Seconds until the next one takes over:

| seed | with MAC retries | without them, and with the default overhead |
| --- | --- | --- |
| 1 | 90 | 34 |
| 6 | 55 | 26 |

In seed 1, the whole mesh sends seven items in the 86 s before any device turns to another leader. By reading, the link's failure detector takes that long, since collisions raise its loss estimate,
and with it the limit of unanswered probes from 8 to at most 80. Link frames were not traced.

In seed 3, the dead proposer and a corrupt device cut off 16 others. The remaining 42 had no round in that cycle, also after 129e0b3.
They kept exactly the council's quorum of 11, and one of three sites. The second proposer, which alone probes early, was among the 16.
The 42 sent no item from the death at 32 s until 210 s, when the first device repeated its record. By reading, a later proposer first probes after its rank times the local timeout, and a site's stand-ins wait by rank too.
A proposer took over at 225 s. The one working site then had no other to store its batch, and no round replaced the lost sites before the cycle ended.
A limit on the rank in those waits might help. It was not tried.

No fix was attempted for this entry, and it has no test of its own.
