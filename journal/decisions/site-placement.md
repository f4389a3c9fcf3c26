# Placing shards and their sites

## Problem

The [round's new layout](round-layouts.md) needs regions of about 500 devices and shards of about 62. The zone tree of 4,000 devices had zones of 1,000, 250 and 62.
It also needs 64 more sites, each of which can delay the round, and a whole configuration grew to about 1.3 kB.

Unless a table says otherwise, times are the slowest device's in `valley` on `wisun`. The round was being rebuilt meanwhile, so only the rows of one table share their code.

## Even zones

The planner now bisects until each part is within its limit, and aims at 80% of it. How much a bisection pays for imbalance decides the sizes. One mesh of 4,000 devices:

| imbalance that doubles the score | regions | cut links | shards | cut links |
| --- | --- | --- | --- | --- |
| 0.8, as for other zones | 9 of 314 to 572 | 52 | 70 of 37 to 80 | 353 |
| **0.25** | 8 of 460 to 566 | 53 | 64 of 48 to 75 | 384 |
| 0.15 | 8 of 472 to 523 | 64 | 64 of 40 to 74 | 469 |

Even parts ignored a single link between two halves of 100 and 90 devices, so one shard lay on both sides of it. A cut with a quarter of the mean cut's edges now comes first.

## Sizes

4,000 devices, seeds 1 to 4. The median of the 8 later cycles, and of the 4 first ones:

| `region_size` | later cycles | first cycle | note |
| --- | --- | --- | --- |
| 320 | 43.9 s | 56 s | The proposal came no later, and the rest took 11 s longer. |
| **625** | 29.9 s | 69 s | |
| 1,250 | 32.2 s | 82 s | Seed 1 never settled. It did on later code, and the cause was not traced. |

The round model had predicted that regions of 250 equal those of 500. First cycles ranged from 35 to 157 s within one row, so that column decides nothing.

1,000 devices, seeds 1 to 8, on later code. Medians, and the mean of the busiest device:

| `region_size`, `shard_size` | later cycles | first cycle | busiest device |
| --- | --- | --- | --- |
| **625, 80** | 19.1 s | 22.1 s | 207 kB |
| 320, 80 | 18.4 s | 26.0 s | 177 kB |
| 1,250, 80 | 23.5 s | 42.0 s | 317 kB |
| 625, 40 | 21.9 s | 28.7 s | 229 kB |
| 625, 160 | 26.1 s | 50.9 s | 344 kB |

So one pair of defaults serves both sizes. Other sizes were not compared at 250 or 10,000 devices.

## The shape of a site

The model gains 0.9 s from signers that are consecutive hops toward the parent, so that was built first. The model's committees hold no corrupt device, and the product's do in the first cycle.
A trace showed a collecting leader whose signer was 15 hops away: the chain straddled the only link between two farms, and the member on that link was corrupt. Repair kept the members on both sides.

1,000 devices, seeds 1 to 8:

| members | first cycle, mean | later cycles, mean | busiest device |
| --- | --- | --- | --- |
| sites are chains, and the root a star | 47.4 s | 24.7 s | 249 kB |
| all are stars around the leader | 56.6 s | 25.7 s | 370 kB |
| **dense: the leader's neighbors, each with a second short route** | 40.1 s | 24.7 s | 210 kB |
| dense, but the second site is a chain toward the first | 40.6 s | 23.8 s | 198 kB |

The last two rows are within the noise, so the simpler one stayed. A chain could gain where its last signer completes the certificate, but the product's leader collects the votes.

An anchor at the end of such a link splits its site when the leader fails, so the planner counts only the neighbors that stay connected without it.
That change was measured together with others, so its own gain is unknown.

## Where the sites lie

Each anchor minimizes the delay from its farthest source plus 0.6 of the delay to its parent, and keeps a few hops from earlier anchors. Those weights follow the model's, and were not tuned on the product.
4,000 devices, seeds 1 to 4, median of the later cycles:

| layout | time |
| --- | --- |
| **second site in the nearest other farms toward the root, third site 5 hops from the root** | 29.9 s |
| second site beside the root | 30.4 s |
| third site 9 hops from the root | 32.8 s |

The third site stays near the root for availability. With all three near their data, a cut-off region would make every answer partial.

The limit of 4 council members in a farm put the eleventh member up to 8 hops from the root. Weighing that distance in the root's anchor brought it to 2 to 5 hops on 6 meshes, for up to 3 more hops of radius.

No `placement_version` was added. The new rules apply only where a region has several shards, which no released manifest has, so all others keep their placement bit for bit.

## A changed configuration

With 2% corrupt devices, the first decision replaces about 9 of the 470 seats. The proposal now lists the council and the committees that differ from the manifest's, about 180 B by count.

| option | why not |
| --- | --- |
| a difference from the previous configuration | A device with an empty disk verifies only a few decisions of the chain, and would need all. |
| replaced seats only | saves about 4 B of each committee's 14 |
| leave out an unchanged council | Proofs and log migration read the council without the manifest. It costs 34 B. |

A whole configuration of an earlier release is a valid difference, so no format was added. Log migration needs the sites without the manifest, so the stored index now always holds the first configuration.

## Time to place

Every agent selects the committees at its start. At 40,000 devices that took 4.6 s, mostly in searches for cuts that visited the whole mesh, and in a list of busy devices.
Bounded searches, a set, and one search for each region instead of three take 1.6 s, on a loaded machine. `plan` takes 22 s.

## Timeouts

The allowance for queues grew with the region, since all its records passed one leader. Regions of 500 made the shortest timeout 33 s on Wi-SUN. It now follows the shard's size, which shortens every timeout, the round's too.
