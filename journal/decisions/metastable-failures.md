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

## The overload that only the radio saw

With half of all frames lost for two cycles (`overload`, 1,000 devices, Wi-SUN), the cycle after the fault was late on two of three seeds. Its traces showed leftovers of the previous cycle: a round that ended inside the window, whole tables and delivery reports.
Those existed because a round under the overload took 150 to 220 s, where three times the airtime explains about 50 s. The rest was self-inflicted.

At that loss a frame takes 4.7 attempts, and the pacer assumes two. So frames waited in the radio's own queue, where the link cannot see them, and no congestion was reported. The link still took a silence of two probes for a stall, and sent 1,200 tests of links in 30 s.

| rule, seeds 1 and 2 | binding round under the overload |
| --- | --- |
| neither | 150 and 136 s |
| Over a quarter of timeouts ends the assumption that frames are reliable. | 131 and 107 s |
| **It also counts as a queue of 3 s.** | 113 and 90 s, without absent devices |
| that, with a threshold of 15% and longer timeouts | 106 and 91 s; but that threshold alone made a first cycle of `valley` take 70 s |
| an oracle whose acknowledgments cost nothing, without either rule | 90 and 78 s |

Only a timeout that the peer has answered since counts, so a dead neighbor is no overload.

Four further rules were added with these, and have no gain of their own on record. The first two alone left cycle 3 late on all of three seeds, at 32 to 131 s.

- No extra round starts unless twice the reported delay fits before the window's end, beside its own time. This rule was removed again, since a recovery's own traffic reports such delays, and a report outlasts its queue by up to two round timeouts. In `storm` with 200 devices on Wi-SUN (generator seed 23, cycles of 150 s, `shard_size` 16, `region_size` 71), the root then held urgent summaries for a minute and started no second round: on 6 of 8 seeds, and once on real agents. Without the rule, every device settled on all 8. `overload` with 1,000 devices stays on time from cycle 3 on without it (seeds 1 and 2).
- A spare member fetches no table during congestion, and asks only its site's leader. Before, a leader that was still fetching refused, and each member fetched 5 kB from another site. Those were up to half of a relay's bytes.
- Congestion drops queued reports and ledger chunks. Their low priority protects only the device that holds them, and their long frames destroy those of its hidden neighbors.
- Reports wait for a congested binding round, not only for a round timeout.

With all of them and the [rules for acknowledgments](link-acknowledgments.md), cycle 3 of seeds 2 to 4 took 16 to 22 s.

## State that outlasted its cause

The search then failed 5 of 160 seeds, all by their bytes. None had a queue left. Each had kept some state of the fault:

| state | effect | rule |
| --- | --- | --- |
| One site returned to its planned members in each scheduled round. | Up to three cycles flooded a configuration, half of a small mesh's bytes. | A return starts a background round. |
| The proposer was demoted for a cycle that a power failure had made late. | For 32 cycles routes avoided the center. | A cycle in which links return is excused, as a congested one is. |
| A link counted the probes of an outage as loss. | An idle link kept sending copies for many cycles. This cause was inferred, not traced. | They do not count after 30 s of silence. |
| A mast's leaves kept the range of their pauses. | A record waited 12 s in the next congestion. | An acknowledgment outside congestion resets it. |

The five seeds pass with these rules.

## What remains

**The search does not pass.** Of the next 100 seeds (3000 to 3099, up to 100 devices), 6 failed. Five have masts, and take 69 to 235 s in the judged cycle. In the two that were traced, no backlog of the fault was left: the mast jammed anew, once under an extra round that had started in the window and took 23 s.
Which seeds fail changes with any change of timing. Meshes of over 150 devices were not searched.

Masts have that tail without any fault. `hidden_terminals_stop_no_round` required 30 s of three cycles, and passed on about half of the random streams before and after these rules. It now requires that 48 cycles bind and that two thirds of the 36 warm ones meet the 30 s, and an expected failure covers the tail.

Exempting the devices at a mast from the overload rule seemed right, since their window keeps the radio's queue empty. It was reverted: the masts' first cycle took 29.1 s instead of 26.7 s (24 seeds; 31.7 s before all of these rules), and that of the surveyed mesh 237 s instead of 118 s.

On two untraced seeds of `overload` on Wi-SUN (5 and 8502), 99.9% were on time in the cycle after the fault, at 30 and 26 s. On `ideal`, seed 8502 took 6.5 s.

**The canal** (1,000 devices on `hopping`, seed 8501) binds the cycle after its partition in 51 s, against 28 s for its first. The delivery reports of the missed cycle cross up to 60 hops, which uses up the relays' budget for background data, and 1 MB of them still travel in the next window.
Dropping a long queue of them at the window's start gained 4 s, since the backlog is spread thinly over many relays. Not tried: relays that drop every report during the window, and reports that are aggregated per shard.

**A suspected loop of returns.** One seed of the fault search (157) did not end on the first version of the rule for returns, with the proposer busy in ever new passes. The [cause](../bugs/rounds/proposer_spins_on_notices.md) was later found in the answers to notices, and not in the returns. As a precaution, returns start at most four rounds in a cycle, so one that no round completes cannot loop.

A feigned queue at the first root no longer keeps replaced members from returning in its test, probably because the second root now starts that round.

**Replacement can be outrun.** On 26 real agents with a period of 15 s, pairs of council members were killed 16 s apart. The first pair was replaced after 28 s: a full poll has to miss it, and then a probe has to time out. So up to four members were dead at once, and the rounds continued. A slightly slower replacement leaves six dead, and no quorum. No timeout was shortened for that.
