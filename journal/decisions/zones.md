# Zones: the partition, the cell size and the fan-out

> Measures deleted code: the first protocol. Successor: [one-log.md](one-log.md). The partition and its defaults are still in use.

## Problem

Every level of the zone tree delays a sweep, and the rows on a zone's boundary are what the direct solver's aggregates carry. The first
partitioner gave each device to the nearest of four far-apart seeds. On `valley` at 4,000 devices that made trees of 7 or 8 levels, and top
zones with 64 boundary rows, although the farms of that mesh are joined by only a few links.

## Design

Recursive multilevel bisection (heavy-edge contraction, then Fiduccia-Mattheyses refinement) minimizes cut radio links plus cut matrix
couplings, scaled up by the imbalance. Stray components then move to the other side, which makes both sides connected, and a last refinement
makes only moves that keep them so. The best of 4 trials is kept. The tree's height is fixed first, and cells and fan-out stretch up to twice
their targets before a level is added. METIS was not tried: it needs a C compiler, and the couplings and the connectivity are in two different
graphs here.

## Cuts

4,000 devices; `valley` is the mean of seeds 1 to 5, and `steady` is seed 1. The figures are the most boundary rows of a zone at depths 1, 2 and 3.

| change | `valley` | `steady` |
| --- | --- | --- |
| nearest seed (first version) | 64, 68, 43 | 115, 136, 72 |
| **multilevel** | 15, 17, 19 | 75, 104, 50 |
| radio links only, no couplings | the same graph | 126, 102, 41 |
| 1 trial | 17, 19, 20 | 83, 107, 49 |
| 8 trials | 14, 18, 17 | 80, 110, 45 |
| half the imbalance tolerance | 17, 22, 22 | |
| twice the tolerance | 16, 17, 17 | 77, 103, 39 |

On `steady`, connectivity in the radio graph and a short cut in the aquifer pull against each other, and more trials do not help.

## Cell size and fan-out

The model of [sites.md](sites.md) charges only hops, so it always prefers fewer levels: 4.45 s from the devices to the root at fan-out 2,
3.81 s at 3, 3.66 s at 4, 3.49 s at 6 and 3.30 s at 16. The simulator disagrees, because the inputs of one site share its transmitters.

Each row is the first cycle at 4,000 devices (`nexmoor simulate --cycles 1 --set cell_size=20`): seconds until the last device has its last
stage, and kB sent by the median and the busiest device. They are means over seeds 1 to 4 of `valley`, 1 to 3 of `steady`, and 1 and 2 of
`valley` on `wisun_fsk_50`. One seed varies by 1 to 2 s between similar layouts, so differences below 1 s are noise.

When every sweep still started at the cells:

| cell size, fan-out | `valley` | `valley`, Jacobi | `steady` | `wisun_fsk_50` |
| --- | --- | --- | --- | --- |
| 12, 4 | 28.9 s, 19, 161 | 44.8 s, 30, 251 | 38.2 s, 26, 214 | 100 s, 45, 517 |
| 20, 4 | 29.2 s, 16, 139 | 38.8 s, 19, 193 | | |
| 30, 4 | 27.6 s, 14, 142 | 38.1 s, 16, 217 | 33.6 s, 19, 179 | 129 s, 43, 688 |
| 20, 6 | 27.5 s, 15, 157 | | | |
| 24, 6 | 27.6 s, 15, 179 | 38.1 s, 16, 227 | 42.1 s, 26, 318 | 100 s, 43, 668 |
| 20, 16 | 29.8 s, 16, 176 | | | |

On a slightly earlier build, against 29.7 s for 12, 4: cells of 8 took 31.1 s, fan-out 3 took 31.2 s, and fan-out 6 took 30.4 s.

That pointed to larger cells. Then regions let later sweeps start at the sites of a few hundred devices, and the gain in time disappeared:

| cell size, fan-out | `valley` | `valley`, Jacobi | `steady` | `wisun_fsk_50` |
| --- | --- | --- | --- | --- |
| **12, 4** | 21.3 s, 15, 119 | 39.7 s, 27, 246 | 23.5 s, 19, 138 | 70.3 s, 28, 169 |
| 20, 4 | 21.8 s, 14, 121 | 41.5 s, 20, 224 | 24.2 s, 18, 147 | 69.9 s, 27, 192 |
| 20, 6 | 22.1 s, 14, 118 | | | |
| 30, 4 | 24.1 s, 14, 126 | | | |

The Jacobi means of this table include seed 2 at 67 and 68 s; the other seeds took 30 to 34 s.

The defaults stay 12 and 4: nothing else is faster, and large cells cost the most on slow radios. A mesh that runs Jacobi and is short of
energy can set `cell_size = 20`, which saves the median device a quarter of its bytes.

## Planning time

CPU time of `nexmoor plan --dry-run` on one core of a busy x86-64 server, with keys and the report.

| mesh | time |
| --- | --- |
| `valley` or `steady`, 4,000 devices, with the solver's preparation | 1.0 to 1.4 s |
| `calm`, 40,000, with the solver's preparation | 10 s, of which about 4 s are zones and sites |
| a chain of 40,000 | 4 s |
| a tree of 40,000 with 16 neighbors | 9 s |
| a lattice of 40,000 with 12 neighbors | 10 s |
| a random graph of 40,000 with 16 neighbors | stopped at 90 s |

The last has no geometry and so no small cuts. No radio mesh of that size looks like it, and it was not optimized.
