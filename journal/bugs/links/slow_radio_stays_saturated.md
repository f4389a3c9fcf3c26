# After one fault, a slow radio stayed saturated for good (rarer now)

The [fault search](../../decisions/fault-search.md) found it in 14 of 23,500 seeds, and in the earlier seeds 811296 and 820330. The traced ones have 9 to 59 devices on 50 or 90 kbit/s, and a period of 45 to 120 s. Of the 12 that ran for 12 more quiet cycles, none bound one of those.

**Cause.** On a medium without collisions, the timeouts assumed empty queues. At 50 kbit/s a leader's own burst takes seconds. So signers fetched what was still queued, devices turned to further leaders, and each of those polled and asked for signatures.
The hubs then used up their airtime budget and fell to 10 kbit/s, with up to 400 kB of outdated messages waiting, which is five minutes.

**The report on absence.** In seed 811296 that happened to device 12. Its records did not reach its neighbor for a minute, three rounds listed it as `missing`, and the `absence_timeout` of 10 s suspended it 81 s after the first.
The contract allows that, but the checker calls a device reachable by the scenario's faults alone. The checker is unchanged. The seed passes now, though its mesh, with `jacobi` every 45 s, still saturates afterwards.

**Fix.** The fixed second in every timeout is now at least the time in which the radio sends 16 kB. Nothing changes at 150 kbit/s with frames of 1,200 bytes, or on the other media, which had such a term.

| variant | of 16 seeds that had saturated, those with a binding round in all 12 further cycles |
| --- | --- |
| a term of 40 bytes, which only shifts the random streams | 2 |
| **16 kB** | 11 |
| the same, and a link drops what has waited for a round timeout, and a backlogged device repeats nothing | 11 |

Alone, the dropping and the pause rescued 4 of 11. Of 48 new scripted runs with wiped and full disks, 9 stayed saturated without the fix, and 1 with it.

**Test.** `repetitions_do_not_keep_a_slow_radio_saturated_after_faults`, which failed before.

**Cost.** Each timeout is 2.3 s longer on `wisun_fsk_50`, 0.7 s on `digimesh_900` and 0.1 s on `ieee802154_250`, so failover is slower there.

**Later.** Where the rounds alone took most of the airtime budget, a fault could still start it. After the [reports of congestion](../../decisions/metastable-failures.md) and the shorter rounds, all 59 seeds of that case recover. `a_slow_radio_recovers_under_a_short_period` runs them.

**Later.** Timeouts now [grow with the reported queues](../../decisions/metastable-failures.md), but the test above still finds a seed that stays saturated.

**A backlog across cycles.** After other changes, seed 7 failed again. One relay with four branches held 41 to 67 kB, which it drained at 3 kB/s. The members behind it voted on requests of finished rounds, and fetched their operands into the same queue.
A congested queue kept such messages for a round timeout, which on that radio exceeds half the period of 30 s. It now keeps them for half a period at most, but no less than a local timeout.

| rule | failing seeds of 1 to 300 | 98th percentile of the fifth cycle's time |
| --- | --- | --- |
| before | 7, 163, 266 | 23 s |
| A slow radio asks only the first signers, as a large mesh does. | 32, 105, 140 | 19 s |
| **Half a period**, measured without the lower bound | 163, 266 | 21 s |

The first idea halved the longest queue of 100 seeds, but failed as often: in seed 32 the leader's own queue held each round up for 20 s. The second addresses the traced cause, and its other two seeds are not traced.
So about one seed in 150 still fails, and a change of any message can move such a seed among the test's 59.

**Fragments of short items outlived their round.** Seed 7 failed once more, in a full run of the tests. A device behind the same relay got its outcome 12 s after it was sent, behind records and outcomes that were 30 to 55 s old.
Those items had about 1 kB, and their source had split them to cross the route faster. Every fragment had the lifetime that is meant for long items, a period and a round timeout, and could also cross the start of a binding round.
The fragments of an item of up to 4,000 bytes now expire as a whole message does.

| fragments of a short item | failing seeds of 1 to 299 | seconds of the fifth cycle in seed 7 | the slowest other seeds |
| --- | --- | --- | --- |
| before | 7 | not bound | 24 and 26 |
| have the ordinary lifetime | none | 23 | 26, 27 and 28 |
| **also expire when a binding round starts** | none | 24 | 26 and 27 |

The margin stays thin, since the test allows 29 s: five seeds miss their fourth cycle, as before. In seed 7 the backlog starts when the members behind the relay fetch operands that are still in its queue, and a stand-in leader sends its own. Those fetches [now wait for the queue](fetches_copy_queued_operands.md).
