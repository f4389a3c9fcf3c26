# Routing aggregates between sites

> Describes deleted code: the first protocol. Successor: [overload.md](overload.md).

## Problem

A sweep must bring every zone's aggregate to three witnesses of its parent, although 2% of the relays garble what
they forward, and must finish whenever the honest devices are connected. The mesh has about 3.5 neighbors a device and
few links between farms, so one bad relay often means a detour of 10 to 20 hops.

## Options

The first three were rejected on paper, with estimates only. [mesh-wide-sums.md](mesh-wide-sums.md) measures flooding.

| option | why not |
| --- | --- |
| Flood each aggregate inside its parent zone, and pull what is missing with growing interests | About 14 kB a sweep. Worse, a device cannot tell "not yet produced" from "lost", so one dead device makes every ancestor's interest grow to the whole mesh. |
| Planned corridors: a shortest path, plus a detour around each of its relays | About 6 double failures a run on `valley` at 4,000. Tolerating two failures triples the corridors. |
| Distance vectors to each site | Needs idle traffic, and a corrupt device can attract and drop everything. |
| **Every device has the graph; an envelope carries its targets and the failed links that it has met** | Chosen. No control traffic, and the same mechanism serves votes, Jacobi's values, details and pubsub. |

Failures are penalties, not removals. An envelope with no better route waits on the dead link and leaves when that
returns, which is what makes recovery from a partition fast. The sender repeats an item, not the receiver, so a dead
device causes no traffic.

## What failed: three congestion collapses

The first version passed `calm` and `valley` at once and collapsed on `storm`, `outage` and `steady`: three simulations
were still running after ten minutes, with every radio saturated. Each repair mechanism was sound for one lost item and
unstable for a thousand.

1. **Retries, floods and fetches fed each other.** Items were repeated at a fixed interval, flooded from the second
   repetition, and acknowledged by every fallback site; 4,000 devices fetched a detail that was merely late. Fixes:
   intervals grow by half; a sender that a root covers stays quiet; floods have a budget of about 70 B/s for each
   neighbor; the first device on a fetch's path answers it. After that the runs finished, but slowly (`storm` at 1,000:
   73, 29 and 51 s in its three cycles; `outage` cycle 0: 180 kB at the median).
2. **Votes that could never certify were flooded for ever**: 59 kB a device in `outage`. Stopping their floods after
   the fourth attempt took that cycle from 180 to 33 kB (measured together with regions). The 73 s came from a different bug: a witness that received
   the certificate from a faster one dropped its ballot, and with it the detail that it alone was to distribute.
3. **Backlog outlived its sweep.** After a partition healed, links held up to 340 kB (18 s of airtime) of repeated
   census items, and the next sweeps queued behind them.

| change, each on top of the one before | `storm`, seed 1, `direct`, cycles 1 and 2 |
| --- | --- |
| 1,000 devices, before | 24.7 s, 39.3 s |
| relays drop what a root has made obsolete; only one witness repeats; retries search 3 failed links, not 12 | 17.4 s, 46.0 s (the tail was a roster fetch storm, see [regions.md](regions.md)) |
| rosters travel inside the census | 12.5 s, 20.1 s |
| 4,000 devices, same code | 32.3 s, 45.8 s |
| only the planned site's copy waits on a dead link; improvements travel as first attempts | 21.6 s, 50.5 s |
| relay budgets reset after an unfinished round; no wide floods without a quorum | 27.4 s, 35.0 s |

Single runs differ by several seconds, so only the large steps mean much. In cycle 2 of this seed a device loses its disk
before its record has left it, and must start a new round ([rounds.md](rounds.md)), which costs a whole round.

## Wrong guesses

- I expected randomized routes to get around a relay that acknowledges and drops. The chance that a random penalty picks a
  15-hop detour is about 2.5% an attempt, so repetitions flood an ellipse around the shortest path instead.
- I first used the parent's certified aggregate as the receipt. After the census there are no incomplete aggregates, so
  one late child would have made all its siblings escalate. Witnesses sign acknowledgments instead, only for repetitions.

## The last steps on `storm`

A restarted device measured a round's age from its own boot, so it waited 10 s before it could request or follow a new round. Small items
also kept turning to the root's site while no quorum existed. With both changed, seed 1 took 24.1 and 21.1 s in cycles 1 and 2, and seed 2
went from 30.0 and 39.7 s to 24.3 and 25.7 s.

## Auditing relays

With 2% of 1,000 devices in `drop_routed`, `valley` with `direct` took 201, 95 and 159 s and left devices unsettled in every cycle.
Nothing was learned from a flood that worked, so every sweep and detail escalated again, within a flood budget of about 90 B/s. A
census without a quorum also looked like an outage, which holds floods back.

| option | verdict |
| --- | --- |
| Repeat on a path that is disjoint from the first | On paper: both fail for about 15% of long paths, so the slowest item still floods. |
| A probe that the neighbor must send back | On paper: firmware can answer probes and drop the rest. |
| Acknowledgments from every relay to the sender | On paper: about 18 kB for each traced item, and each sender learns alone. |
| **A signed acknowledgment from the device behind the neighbor, for one real envelope** | Chosen: 26, 13 and 12 s, with 17, 12 and 12 kB at the median instead of 124 to 160 kB. |

Only devices that see repeated items audit. A failed audit changes routes and is never evidence, because a partition causes it too. With one
pass enough to be trusted again, `misroute` got worse (569 kB on seed 5 of 40 devices, from 313 kB), so each failure now raises the passes needed.
A relay that forwards only audited envelopes is not caught, and floods remain the guarantee against it.

Three smaller changes were not measured alone. The first census with a quorum returns uncovered items to their flooding attempts, and absence
is accepted no sooner than a stall timeout after it; `drop_routed` on seed 7 had listed four reachable devices as absent 4 s after that census.
Every second wide flood goes to the fallback site, whose route a relay could otherwise block for ever.

A delivery used to end once an accepted root covered it. After a partition, a better root from the other side could then lack a whole cell
and list it as absent. Deliveries are now suspended, and resume when a root uncovers them.

| seconds in each cycle, `direct` | without this section's changes and the new budgets | with them |
| --- | --- | --- |
| `valley`, 1,000, seed 1 | 11.6, 11.6, 9.5 | 10.6, 14.3, 11.9 |
| `storm`, 1,000, seed 2 | 10.1, 17.8, 20.8 | 11.2, 12.0, 20.9 (41.7 in the last cycle before deliveries resumed) |
| `outage`, 1,000, seed 1, cycles 1 and 2 | 18.4, 11.2 | 17.4, 10.7 |
| `storm`, 4,000, seed 2 | 20.9, 17.8, 26.5 | 20.1, 17.4, 25.0 |

These are single runs. With all 2% of corrupt devices in one mode, `valley` at 1,000 took 25, 13 and 12 s under `drop_routed`; 30, 26 and 26 s under
`replay` with an age of 1 s; and 20, 19 and 19 s under `stealth`. Under `silent` the first cycle waits out the absence timeout, and the others took 16 and 11 s.

## A reachable pocket was declared absent

`outage` at 4,000 devices, seed 5, with `absence_timeout = "20s"`, listed five reachable devices as absent. Their records met more faults than an
envelope may discover. The next round counted them, because its routes avoided the devices that the last census lacked. So a census that has
been incomplete for a stall timeout now changes the routes of its own round, and what it lacks is sent again. That counted the five with 3 s to
spare, so an absence timeout that has not yet ended is also extended by a sweep whenever the census finds another device.

## One lost aggregate cost 15 s

On five new seeds of `valley` at 4,000 devices, `direct` took 17 to 21 s in most cycles, but 29.0 and 34.8 s in two. In the one that I traced, an
envelope used up its allowance of failed links and went into a corrupt relay, and its sender waited a whole root timeout before repeating it.
The allowance now limits only searches around dead links, and every aggregate asks for an acknowledgment early. Measured together, the two
cycles fell to 25.9 and 23.5 s. The median rose by about 1 kB, and the busiest device from at most 169 to 234 kB. Time comes before bytes, so both stay.

On five further seeds, that made `storm` worse (23 to 58 s in its worst cycles, against 20 to 39 s on other seeds before), because everything
also escalated 12 s sooner. The early repetition now leaves the time of the first escalation as it was.

That trade is not clearly a gain. On the same five seeds, the worst `storm` cycle fell from 57.6 to 42.5 s, but the worst `valley` cycle rose from 28.3 to
33.0 s and the cost of a killed relay from 3.3 to 5.5 s. (Floods from caught neighbors stopped in the same commit.) Each figure is the worst of 5 to 15 chaotic
runs, so I did not choose between the two on these seeds. [delivery.md](delivery.md) goes on from here.
