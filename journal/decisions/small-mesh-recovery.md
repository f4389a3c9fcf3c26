# Why do small meshes on Wi-SUN need over 30 s to recover?

## Problem

`nexmoor search --wisun` failed 72 of the seeds 0 to 599, of which 461 leave a quorum. Most have 7 to 25 devices, and none broke a safety rule.
28 had not settled when the search gave up, which looked like stalls. **That guess was wrong.** In 25 of 38 traced seeds, the mesh was never idle for 2.5 s. Its agents handed 120 to 430 kB to their links in 36 s, and the search had only stopped before the end.

- A recovery usually takes two rounds: the one that the fault has interrupted, and one for the returning devices.
- 26 of those 38 meshes have several regions, since the search sets `region_size` as low as one cell. In a mesh that small, each region's only site is the whole mesh, and two thirds of it sign each batch.
- No kind of message has a tenth of the bytes. Copies that a device already holds are 16% of the arriving bytes.

The waits that were found are [a silent voter](../bugs/rounds/empty_disk_voter_is_silent.md), [two proposers](../bugs/rounds/proposers_duel_after_a_stall.md), and repetitions that wait for a congestion that has ended (seeds 235, 281 and 283).

## Method

One run's time varies by 6 s between variants, so a count of late seeds hides any single rule. Each seed therefore ran twice, with a random set of switches and with its complement, and a regression estimated all effects at once.
`experiments/small_mesh_recovery/` has the switches, as a patch for d8fb1c7b, and the regression. `BITS`, `EXP` and `SALT` select the varied switches, the fixed ones and the random sets. The bits 6, 8 and 27 were reused, and the patch has their last form.

The figures are seconds added to a mean recovery of 15 s, from 560 to 1,180 runs. Their standard error is 0.3 to 0.5 s.

| bit | rule | effect |
| --- | --- | --- |
| 11 | **Aggregated signatures**, with free computation; on a `cortex_a` | **-2.6; -1.3** |
| 28 | **A voter that cannot vote says so** | -0.5 |
| 0 | Only the first signers are asked, also in a small mesh | -0.1, 0.0, -0.3, +0.2 |
| 1, 14 | No second copy of a decision or a phase result for the same member | -0.4, +0.3, +0.3, -0.3 |
| 24 | Each multicast takes a tree with few transmissions | -0.6, -0.4 |
| 3, 20, 22 | No probes of the routes; of the first proposer; no heartbeats | -0.4 and +0.4; -0.2; 0.0 |
| 23 | The third site gets no batch during the round | +0.1 |
| 4 | A repaired outcome is not pushed to the neighbors | +0.6 |
| 21 | The spare copies of a decision wait for a round's time | +0.5 |
| 2, 7 | Chunks of records, or ballots, have the highest priority | +0.2, -0.3 |
| 9, 10, 13 | Longer hedge delays, timeouts, or neighbor tests | +0.1, 0.0, +0.1 |
| 29, 30 | The second hedge, or the first, asks every member | -0.4, +0.2 |
| 16, 17 | Congestion lasts a quarter as long; extends no timeout | 0.0; +0.8 |
| 18, 19 | A slower backoff; longer lifetimes in a queue | +0.1, -0.2 |
| 12, 31 | No link counts as poor; link reports as thrifty as with shards | +0.6, -0.3 |
| 6 | The device's window applies from three senders on; never | +2.4; -0.2 |
| 5, 8 | The collision pause is capped; half as long; 1.6 times as long | -0.6 and +0.2; -0.2 and +1.0; -0.4 |
| 26, 27, 32 to 34 | Five rules for acknowledgments, coalescing and pacing | -0.3 to +0.7 |

So removing any one redundant message gains nothing that 500 runs can show. Only the certificates' size does: a council's has 530 to 730 bytes with Ed25519, and travels to every member twice in a round.

## Decision

Where frames collide, the planner aggregates from 7 devices on. [The earlier limit](aggregated-certificates.md#which-meshes-aggregate) of 100 rested on small meshes meeting their deadline, which had been measured without collisions.
On a `cortex_a`, recoveries of over 25 s gain 4.5 s, and those of 4 to 8 s lose 0.8 s. The limit comes from only 58 pairs: under 5 devices lost 0.9 s, 5 or 6 gained 0.7 s, and 7 to 9 gained 2.2 s.

The cost is that of any aggregating mesh: a forged aggregate costs its victim 27 times as much as a forged signature, and a much slower processor needs `aggregate_signatures = false`.

| late seeds | before | after |
| --- | --- | --- |
| 0 to 599, on which the rules were chosen | 72 | 50 |
| 2,000 to 2,199 | 24 | 21 |

The second column also has other changes of those days, and the search charges no computation. The new seeds alone do not show a gain.

The same build, with the fixes of [site replacement](../bugs/rounds/congestion_blocks_site_replacement.md) and of [missing retries](../bugs/links/missing_retries_still_slow.md), was compared with db192377:

| case | db192377 | now |
| --- | --- | --- |
| `valley`, 1,000 devices, seeds 7401 to 7403: the first cycle; the second | 24.4; 16.1 s | 21.4; 15.6 s |
| `mixed`, 250 devices, seeds 7301 to 7312: on time | 95.7% | 91.8%, and 96.6% before the fix of the retries |
| the same without seed 7309, as a mean of the seeds | 95.2% | 96.4% |

In that run of seed 7309 no round was ever decided. Six council members lost power just as the start was flooded, and five of them were seen to return and never vote.
They had presumably reported the nonce of a boot that then ended, which leaves 10 voters of 16 and needs an epoch. That race does not depend on these rules, but any change of timing moves it.

## What stands in the way

**One seed in eleven is still late.** The busiest radio of such a mesh transmits for over half of a round, and [no link rule](link-recovery.md) has changed that. Fewer steps might:

- Regions whose sites are the same devices could share one request and one vote for all their batches.
- A recovery could restart the interrupted round with the returning devices, while that has no endorsement.

Seed 234 is no recovery: a device that stays corrupt floods requests for releases, and each member that it asks certifies one.
