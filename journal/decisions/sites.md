# Sites: where the witnesses of each zone are

> Describes deleted code: the first protocol. Successor: [one-log.md](one-log.md).

## Problem

Aggregates travel from site to site up to the root, whose result is then flooded. The limit for the way up is the mesh's radius plus each
site's own delay. With every site at the center of its zone, the path zigzags: on `valley` at 4,000 devices the first planner's modelled path
took 5.5 s, where the radius is 2.8 s.

## Design

The root's site is at the weighted center. Every other hub is chosen by coordinate descent, bottom up, among the devices near its previous
position, inside the zone or not. The cost is a soft maximum over all members' paths, plus small terms for transmissions and for witnesses that
serve several sites. The soft maximum needs no explicit slack: a zone far from critical sees a flat time term and minimizes its routes, and a
critical one moves onto the shortest path to the root. A hub's delay comes from the best four witnesses around it, with penalties if they are
far apart without the hub, or if two failures can leave no two with a common neighbor.

## The model, without failures

`valley`, 4,000 devices, mean of seeds 1 to 5. A site adds 3 of its own hops. "Census" runs from the devices to the root, and "later" from the
root through a cell's site and back. Transmissions are those of one inward pass. The radius is 2.78 s, and five levels add about 0.9 s, so the
limit for the census is about 3.7 s on average. Each row changes one thing from the baseline.

| change | census, s | later, s | transmissions: mean, busiest | most sites on one device |
| --- | --- | --- | --- | --- |
| first planner: nearest-seed zones, central sites | 5.51 | 7.23 | 6.7, 83 | 4.8 |
| baseline | 3.66 | 5.89 | 7.0, 85 | 3.4 |
| shortest routes only, ignoring time | 4.42 | 6.68 | 6.7, 76 | 2.2 |
| a tenth of the airtime weight | 3.68 | 5.89 | 7.4, 103 | 4.0 |
| three times the airtime weight | 3.65 | 5.91 | 6.8, 93 | 3.4 |
| no penalty for shared witnesses | 3.62 | 5.75 | 7.0, 213 | 11.2 |
| temperature of 2 hops, not 5 | 3.65 | 5.95 | 6.9, 80 | 3.2 |
| temperature of 10 hops | 3.69 | 5.93 | 7.0, 90 | 3.8 |
| members start when the root's flood arrives (kept) | 3.63 | 5.88 | 6.9, 83 | 3.0 |
| 1 pass, not 3 | 3.67 | 5.91 | 7.0, 102 | 4.2 |
| 6 passes | 3.63 | 5.85 | 6.9, 80 | 3.4 |
| no penalty for detours around the hub | 3.64 | 5.86 | 6.9, 85 | 3.2 |

Placing for time gains 0.8 s a sweep for 4% more transmissions, and the sharing penalty cuts the busiest device's load by 60% for about 0.1 s.
No other weight matters, which suggests that they are not fitted to this generator.

## The simulator

The first simulated sweeps took 8 to 10 s, not 6. The first guess was contention inside sites. A trace of every vote refuted it: the median site
went from its first vote to a certificate in 0.1 to 0.2 s, as modelled. Sites of 4 witnesses instead of 5 were slower (32.0 s a round against
29.7 s, seeds 1 to 4). The time went elsewhere:

- Single routes took up to 3 times their modelled time, and 5 to 10 times in the census. These were not traced further; detours around corrupt
  relays and the census's traffic are the likely causes.
- One cell of seed 2 took 2.5 s to vote in every sweep. Its hub was corrupt and sat on a link between two farms, so its four other witnesses
  were two pairs, 34 hops apart. The mean detour had penalized that too little.

So a hub is now also charged twice the distance, beyond 3 hops, within which enough witnesses for a certificate remain without it.

| change, `valley`, 4,000 devices, first cycle | seeds 1 to 4, s | mean | busiest device |
| --- | --- | --- | --- |
| without that charge | 27.8, 33.9, 26.5, 31.1 | 29.8 | 151 kB |
| with it (kept) | 26.7, 32.2, 25.2, 31.3 | 28.9 | 161 kB |
| cells of 20, placed for time | 26.7, 32.1, 26.5, 31.3 | 29.2 | 139 kB |
| cells of 20, shortest routes only | 26.7, 32.4, 24.3, 33.9 | 29.3 | 125 kB |

Both comparisons are near the noise, and two results disagree with the models. The charge gains nothing in a model with 100 random sets of
2% failed devices and ideal rerouting (5.87 s a later sweep with it, 5.88 s without, 5.70 s for twice the radius); it stays because it removes a
failure that was observed. And placing for time, worth 0.9 s a sweep in that model, gained 0.5 s in the simulated census and 1.1 s by the second
stage, but nothing by the end of the round. Under ideal rerouting the layout is within 3% of its limit, so what remains is in the protocol.

## The report's prediction

The report uses the same model, with one sweep per stage. On seeds 1 to 4 of `valley` it predicted 17.2, 21.3, 17.4 and 21.5 s, and the
simulator measured 20.7, 23.4, 19.3 and 21.6 s. Two errors partly cancel there: the model has neither failures nor regions.
It first predicted 6.0 kB for the median device against 14.8 kB measured, because it counted only sweeps. A
constant of 6 messages per neighbor and round, fitted to that run, now stands for backups, details and acknowledgments.

## Load and detour risk

With regions, two things decided the worst seeds of `valley` at 4,000 devices. On one, a corrupt bridge lay between two regions' sites and the root's, and
the later sweeps travelled its 30-hop detour four times: 27.9 s against a usual 19. On others, several upper sites shared one hub on a trunk route, which
sent up to 290 kB. The sharing penalty had counted sites, though a region's hub sends six times what a cell's does, and it ignored relayed traffic.

First cycle, `direct`, 20 seeds; the busiest device is the mean, with the worst in parentheses.

| placement | time | worst | busiest |
| --- | --- | --- | --- |
| reference A | 21.2 s | 28.7 s | 158 (273) kB |
| a quarter of the detour risk counts as distance; radius share 0.3 | 20.8 s | 28.4 s | 180 (274) kB |
| the same, share 0.4 | 21.5 s | 30.2 s | 175 (290) kB |
| reference B (after changes to routing and details) with the load of sites by level | 20.3 s | 29.0 s | 119 (206) kB |
| and relayed load, with five times the weight on bytes | 20.2 s | 26.0 s | 115 (173) kB |
| and a quarter of the risk | 19.9 s | 27.6 s | 121 (218) kB |
| **twice the delay for load, a fifth of the risk, share 0.36** | 20.1 s | 25.4 s | 113 (149) kB |

The risk term took that one seed from 27 or 29 s to 22 to 24 s in every variant and does little for the mean. By itself it crowds the sites together, so it
needs the load terms. I picked the last row for its worst cases, and part of that is luck: the same settings on a slightly later build gave 26.8 s and 200 kB.

On the nearly final code, shares of 0.26, 0.36 and 0.46 gave 18.4, 19.0 and 19.6 s with `direct` and 20.5, 20.9 and 22.2 s with Jacobi, whose busiest device
then sent 166, 142 and 140 kB. 0.26 would be faster, but too often above the limit of 190 kB.

## Sites as chains: no gain

A star's hub sends every input four times. So I laid the five witnesses along the route to the parent (four in a row, one beside the third), where the third
can certify as the last input passes. I expected 0.3 s for each of eight sites on the critical path. On ten seeds the round took 20.9 s against 20.5 s, and
the busiest device sent 165 against 156 kB. A trace showed why: a star needs any three of five witnesses and so hides a stall, while a chain waits for each.
A hop's median is 57 ms, but the mean on the critical path is about 95 ms, because the slowest of many paths always holds several stalls.
