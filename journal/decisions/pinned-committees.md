# The planner pins committees that a few devices cannot cut off

## Problem

The loss of any five devices is to need no operator. [Placement's own search](../bugs/rounds/cut_vertex_holds_council.md) left a fatal loss of two to five in half of the generated meshes.
Every agent repeats that search, so it has to be cheap, and it may never change for a released manifest.

## Options

| option | assessment |
| --- | --- |
| a better search under a new `placement_version` | Each agent would run it for seconds at every start, and each improvement would be another frozen version. |
| a smaller quorum after a cut | Unsafe: ten survivors may include only five signers of the last decision. |
| an integer program | A new dependency, and it too knows only the cuts that a search has found. |
| **the planner searches, and the manifest lists the result** | Chosen. It costs under 100 bytes in a typical manifest, and can improve without a format. |

## The search

`loss_catalog.rs` collects vertex cuts of up to five devices around each member, and pushes each outward as far as it goes, so that it also rules out the next candidates. It adds farms, sites and unions of cuts.
`council_search.rs` replaces members until no loss takes six. A violated limit gains weight in each step, which ends local minima. Each member then moves as near to the center as the limits allow.
New members reveal further cuts, so both steps repeat. The second root and each region's last site are the nearest of 30 compact committees that make their group as hard to cut off as the council.

What did not work, on 60 meshes of 40 to 1,000 devices:

- With one path of growth for each cut, about a dozen councils that passed the catalog failed the tests' independent search. Branching on every device of a cut and adding the cuts that several members share halved that.
- Searching only in balls around a member misses oblong areas. Six searches away from landmarks closed two more meshes.
- 1,000 replacements in place of 150 changed nothing, so the remaining councils are limited by their meshes or by the catalog.
- The limit of 8 added hops first applied to the quorum's nearest 11 members. Seed 10 of `valley` then had members 24 hops out, and its first cycle, in which corrupt devices hold seats, took 71 s instead of 44 s. It now applies to the farthest member.
- A strict limit of 8 added hops left a mesh of 1,000 that two devices stop. That limit now yields to a farm or two devices.

## Result

The smallest fatal loss that the random walk of `resilience::committees::losses` finds in 40,000 steps, one digit for each seed from 1 on. A 6 says that it found none.

| topology | devices | before | after | added hops to the council's quorum |
| --- | --- | --- | --- | --- |
| `farms` | 40 | 3636466364 | 3646466365 | -2 to 2 |
| `uneven` | 40 | 3636666656 | 6666666666 | 0 |
| `grid` | 40 | 5554554544 | 5656655566 | -1 to 0 |
| `robust` | 40 | 6645566546 | 6666666666 | 0 |
| `farms` | 100 | 4344565533 | 5544666556 | -2 to 1 |
| `uneven` | 100 | 4645555643 | 4666565665 | -1 to 1 |
| `farms` | 250 | 6545244546 | 6665256666 | -1 to 1 |
| `uneven` | 250 | 4544655656 | 6665656666 | 0 to 1 |
| `farms` | 1,000 | 6665666665 | 6666666666 | 0, and 4 once |
| `uneven` | 1,000 | 25654 | 46666 | 0, and 17 once |
| `farms` | 4,000 | 56666 | 66666 | 0 |
| `uneven` | 4,000 | 34252 | 55662 | 1, 5, 14, 1, 6 |

Of these 105 meshes, 67 had a fatal loss and 29 still have one. `grid` and `robust` of 100 devices have none either way.
The table predates the limit on the farthest member, which rejects the council of seed 4 in its last row.

## Cost

A mesh without pinned committees pays nothing. `valley` on Wi-SUN pinned a council in seeds 10 and 12 of four meshes of 1,000 devices, and in seed 1 of two meshes of 4,000. The slowest device, in single runs, which cannot separate a cost from the heavy tail of first cycles:

| mesh | first cycle, before and after | second cycle |
| --- | --- | --- |
| 1,000 devices, seed 12 | 21.0 s, 28.8 s | 16.7 s, 15.6 s |
| 1,000 devices, seed 1, nothing pinned | 28.6 s, 28.6 s | 16.9 s, 16.9 s |
| 4,000 devices, seed 1 | 30.2 s, 30.2 s | 18.7 s, 18.7 s |

The search takes 0.1 s at 250 devices, 0.4 to 2 s at 1,000 and 1 to 13 s at 4,000, on a loaded machine. It had not ended after a minute at 40,000, so meshes of over 12,000 are exempt.

## Open

- Some meshes have no council that survives, and the search is a heuristic. It looks at the nearest 1,500 devices, which misses large areas at 4,000.
- A council that tolerates four devices in place of three is not sought, as before.
- Where the center itself lies behind a small cut, the quorum has to lie far outside. Moving the center would cost less.
- Alternate centers and the successors of failed members are selected by the agents' search.
