# How soon is a dead leader or relay found?

## Problem

The goal is that the death of one leader or relay adds at most 8 s to a round on Wi-SUN. To measure that, each device on the [critical path](round-account.md) of a warm cycle is killed 50 ms before it would act.
The mesh is `valley` with 1,000 devices and seed 1, whose undisturbed cycle takes 21 to 22 s.

With watched leaders alone, 10 of 12 such deaths added 10 to 32 s. The traces showed three causes:

1. A link to the dead device took 9 to 15 s to fail.
2. The detour from one failed link often entered the same device by another.
3. The successor repeats work that it already holds. That is a matter of each role, and is still open.

## Watching

A source turns to the next member only once all links of the leader have failed, and an idle link never fails.

| who probes | for | against |
| --- | --- | --- |
| The next member, end to end | one prober | The first link fails, and only then are the others tested, so detection takes twice as long. [Three attempts](../bugs/rounds/record_lost_after_receipt.md) raised the traffic of floods past their limit. |
| **Every neighbor, on its idle link** | all links fail at once; a probe is one unsigned frame, and none is sent while data flows | every neighbor has to know who leads |
| The neighbors that the leader asks | covers stand-ins | every role would have to say when it works |

| who is told | for | against |
| --- | --- | --- |
| Everybody, by a flood | simple | four reports on every link, during the round |
| Each role's dependents | exact | the detector would need every role's recipients |
| **Whoever has sent the dead device something in this cycle** | needs no knowledge of roles; the later withdrawal follows the same path | a relay keeps two bytes for each target; link reports in the window grew from 2 to 33 kB for 1,000 devices |

In the test `a_leader_that_keeps_pausing_costs_little_more_than_a_dead_one`, the first binding round went from 15.8 and 12.4 s to 6.5 and 6.7 s.

**Too many watchers.** A mast with 13 neighbors that do not hear each other was probed by all of them in every second, and its cycles stayed over 30 s. The idle time now grows with the square of the leader's neighbors beyond seven.

**Other rounds.** A leader that dies after its receipt used to cost a round timeout. With the evidence alone, the reading was in time on 9 of 12 radio streams, and with a watch by the neighbor that handed over the record on 11.
The rest were deaths of the region's leader after it had confirmed a shard batch. That now starts a watch too, and any neighbor that loses a leader gathers the evidence, so the successor has it: 16 of 16.

## The probe limit

A link failed after five timeouts of data, and then as many probes as independent loss explains with a probability of one in a million. Its loss estimate was 0.11 to 0.22, which makes 10 to 17 probes.
But each probe has eight attempts of the MAC. Of 116,000 silences in two undisturbed runs, this many ended after at least the given number of probes:

| probes | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| silences | 1,230 | 101 | 6 | 3 | 1 | 1 | 0 |

Seeds 1 to 4, three cycles each. Differences of a second are noise, and the first cycle varies far more.

| timeouts of data | probes | counted | false alarms | first cycle, s | warm cycles, s |
| --- | --- | --- | --- | --- | --- |
| 5 | 13 | all | 0 | 26.0 | 21.2 |
| 3 | 4 | all | 10 | 28.1 | 20.7 |
| 2 | 4 | all | 16 | 31.4 | 21.8 |
| 3 | 4 | since the peer's last frame | 5 | 27.9 | 20.9 |
| 3 | 3 | since the peer's last frame | 17 | 29.2 | 21.7 |

The product takes three timeouts and five probes since the peer's last frame, one more than the best row, because a false alarm can delay a round without any failure. With four probes, a link failed after 2.5 to 8 s.
A congested device keeps the former limit.

The device that meets the failure also penalizes the dead neighbor by 8 hops, so its detour avoids that neighbor altogether. These two changes were measured only together.

## Signers behind failed links

In `field`, one failed link put a site's second member 26 hops from its leader, which sent it every record over that detour. That shard's batch arrived after 14 to 20 s in every cycle.
A leader now asks the members first that are still within four hops. In seed 1, cycles 1 to 5 went from 0, 92, 12, 89 and 93% on time to 100% each. Other changes of that time contributed.

## Not built

**A leader that two neighbors have lost counts as degraded.** The last of a leader's links fails about 3 s after the second, so that would save those seconds. But two false alarms at a busy leader are not independent, and a needless change of the leader costs over 10 s.

## Result

The same measurement with all of the above, on a cycle of 22.2 s:

| killed | added, s |
| --- | --- |
| a shard's leader; its signer | 2.5; 1.3 |
| a signer of the first site; the leader and a signer of the second | 1.9; 1.8 and 5.1 |
| the leader of a region's first site | 12.9 |
| the proposer | 14.1 |
| a root member that also relays | 17.2 |

So the goal is met for five of eight. In the last case, the links of the dead device failed in two steps of about 6 s, since only the first had traffic. Testing the other links after two unanswered probes, and not after five, would save about 2.5 s of that.

Two more runs, after a new leader of a first site had begun to adopt the batches that it holds:

| mesh | undisturbed, s | goal, s | within the goal | the others |
| --- | --- | --- | --- | --- |
| Wi-SUN, seed 2 | 20.7 | +8 | 10 of 13 | +11.9 s for a device that was killed as the decision reached it; two deaths left 70 and 321 devices absent, which then needed a second round |
| `ideal`, seed 1 | 7.4 | +5 | 9 of 13 | +7.6 to +9.3 s |

`field` with 1,000 devices on Wi-SUN is on time in 21 of 24 cycles of seeds 1 and 2. In the other three, nearly every device is late. One first cycle waited for a shard's repeated polls, one cycle for a shard's signers behind failed links, and the third was not traced.
