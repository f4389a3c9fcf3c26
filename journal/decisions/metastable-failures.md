# Congestion that outlasts its cause

## Problem

On a Wi-SUN radio, 4 of 5 meshes of 250 devices bound none of the four cycles after a radio outage of 12 minutes. A canal of 1,000 devices on `hopping` settled only 580 of them in the quiet cycle after a partition.
All figures are single simulations.

## Two traced loops

**Records.** The outage made every record overdue, so devices recruited stand-in leaders, and each polled the region. Lost records of earlier cycles counted as superseded, so each answer was repeated and copied. A cycle had 9,619 records instead of 351.

**Probes.** One late reply made a candidate suspect, and its replacement added up to 64 absent devices, which every root member probed. The canal sent 40,634 confirmations in a cycle, and delivered 3,461.

| rule, each by itself | outage seeds that pass, of 5 | the canal's quiet cycle |
| --- | --- | --- |
| none | 1 | 580 devices settle |
| A. Time without a reachable council does not count against a leader. | 5 | |
| B. A record supersedes only those of its own cycle. | 5 | 958 settle |
| C. Speculative probes go only to unreachable devices. | 2 | all, in 66 s |
| all three | 5 | all, in 68 s |

These failed on the outage: one link slot for each device's record, no degradation of slow links, no failover of records, one copy for each holder, at most 16 outstanding probes, and exponential pacing of data.
A lower priority for per-device messages fixed one of two seeds. Accepting late replies to probes, restarting timeouts on replies and resetting silence counts each left the canal above 130 MB, where C gives 13.

## The search showed that removing loops is not enough

With those rules and [one frame in flight](hidden-terminals.md), the new search (`nexmoor search --metastable`) failed 28 of 120 seeds on up to 150 devices, and 16 of them bound no cycle at all. In each traced one, a few relays held 50 kB to 1 MB of short messages.
Switching mechanisms off one by one showed no single culprit. The failure detector, the demotion of leaders and the overdue records each read a queue as a failure, and each added traffic.

| option | verdict |
| --- | --- |
| Drop old messages from the queues. | Alone, with two small rules, 2 of 9 cases recovered their time. Kept as one part. |
| Longer fixed timeouts. | Not built. They slow every failover. |
| Flood a congestion signal. | Not built. One relay would slow the whole mesh, and the flood loads the busiest links. |
| Add the delay to `Timing`, so that every timeout grows. | Not built. Clock tolerances and acceptance rules derive from it, and a relay must not widen those. |
| **Relays add their delay to the envelopes, and each reaction to lateness consults it.** | Chosen. It reaches exactly the devices whose traffic meets the queue, and shares a byte with `is_repetition`. |

That took the 28 failing seeds to 8. Each part was then left out by itself, on eight of the seeds that it had fixed:

| without | seeds that fail, of 8 |
| --- | --- |
| the reports, and so all of their effects | 7 |
| the expiry of queued messages | 3 |
| one frame in flight during congestion | 3 |
| sparing reachable members from probes | 2 |
| excusing leaders from demotion | 1 |
| fewer records | 1 |
| excusing leaders from stand-ins | 0; kept, since a script shows that congestion alone recruits them |
| a limit on returning the proofs of a degraded relay | 0; kept, since those were up to 40% of a mast's bytes |
| a repetition keeping its original's priority | 0; removed |

On colliding media, a device's delay is also at least half of the time for which its next message has waited. A mast on `shared` needed minutes for 15 kB, which its bytes alone did not reveal.
With the backoff during congestion, that let four more seeds bind again. The whole waiting time recovered faster still, but took a quiet `valley` from 27 to 38 s.

## Wrong guesses

- **That a message's waiting time always measures congestion.** After an outage, messages had waited for minutes, and the mesh counted as congested for two more cycles. The time now starts when the peer answers again.
- **That one factor suits all media.** Four times the delay made a flood on `ideal` miss the 30 s. There the estimate is exact, so the factor is 1.
- **That the failure detector could simply pause.** That recovered best, but a corrupt relay could then keep dead members seated for ever. Unreachable members are now always probed.
  Reachable devices are not, so a feigned delay still keeps replaced members from returning: for all of 12 cycles in a simulation, against 2 without it. That is a known issue.

## Results

The outage passes five new seeds. The masts bind every cycle in 23 to 29 s, and the surveyed mesh of 920 nodes in 55 to 77 s. `overload` at 1,000 devices takes 14 s and 12 MB in the first cycle after its end, against 11 s and 11 MB before it.
The canal settles all devices in its quiet cycle, in 73 s, but sends 34 MB against 12 MB in its first.

**The search does not pass.** Of 136 new seeds on up to 150 devices, 18 failed, before the last corrections of [poor links](poor-links.md). None broke a safety rule. A later version failed 13 of 92 others. It has hardly been run on larger meshes, and `dusk` at 4,000 devices has not been run.

- Ten are on `shared`, and three of those, all with masts, bound nothing in the judged cycle. Their cause is not traced.
- In the three traced seeds on other radios, the time had recovered and the bytes had not. Replaced members were still returning, and each new configuration is flooded.

## Probes that outlasted a false alarm

After the [rule for short bursts](../bugs/links/bursts_count_as_congestion.md), seed 9 on 40 devices failed by its bytes alone. The guess was that members had been replaced, since congestion was now detected later. Counting a very long queue at once did not help, and was dropped.
The message counts showed no replacement, but 60 kB of probes and confirmations in every later cycle. An overload had made members suspect, and their possible successors became candidates. Only a new configuration cleared the candidates, and none came.
They are now also cleared once no member is silent and no repair selects any. Seeds 5 to 9 then pass on 12 of 12 random streams, against 10 before. The figures above predate this fix.
