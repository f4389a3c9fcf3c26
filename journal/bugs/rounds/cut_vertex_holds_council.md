# One dead device cut six council members off (fixed; five devices still can)

A model tester found it on a generated mesh of 40 agents. Placement limited the seats of a farm and of a cell, but not those behind a small cut.

## Fix

`manifest/placement/cuts.rs` routes vertex-disjoint paths from the members to the distant devices, which yields the small cuts around them, and also removes each nearby farm. If such a loss leaves a quorum of the devices and
not of the council, the council is selected again, each time with the device that is least exposed. It is kept if it is better. The second root and each region's last site move outward in the same case.
A repair of the council applies the same rule. Only a manifest with `placement_version` 1 does, since [the first configuration must not change](../solvers/K-B4.md).

`resilience::committees::losses` searches for cuts by another method. In 32 generated meshes of 24 to 100 devices, no single device and no farm now cuts off a committee; that test fails with the compact placement.
Its long form lost each farm, each site and the worst five devices of meshes of 24 to 1,000 devices, with two seeds. Every loss that left the council's quorum, a root and one site member of each region cost at most a cycle.

The first version spread committees for any gain. That slowed two scripted tests on rings, which four devices stop either way. Now the council spreads only if that reaches five devices, or if a farm or three devices
stop the compact one, and roots and sites move only while they are more exposed than the council. The long form and the figures below are from the first version.

## Open

Five devices can still stop a sparse mesh. The meshes, of 10 generated ones, in which the search found five that cut off the council's quorum:

| topology | 24 | 40 | 60 | 100 | 250 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| `farms` | 4 | 5 | 10 | 9 | 4 | 0 |
| `uneven` | 9 | 3 | 5 | 9 | 7 | 9 |
| `grid` | 10 | 10 | 2 | 0 | 0 | 0 |
| `robust` | 10 | 5 | 0 | 0 | 0 | 0 |
| `dense` | 0 | 0 | 0 | 0 | 0 | 0 |

Two devices sufficed in 2 of the 120 meshes of the first two rows, and one site in 4. No placement helps in general: a ring has a third that holds six of any 16 members, and two devices cut it off.
The search is a heuristic, so a better council may exist in some of these meshes. `known_issue_five_devices_cut_six_council_members_off_a_sparse_mesh` shows it.

### No council of 16 closes it

An integer program looked for 16 members of which no loss of k devices takes six, over the cuts that the test's search finds in 40,000 steps. It ran on 100 meshes: `farms`, `uneven`, `grid` and `robust`, 24 to 250 devices, seeds 1 to 5.

| result for five devices | meshes |
| --- | --- |
| The planned council survives every cut that was found. | 40 |
| No council does. This includes the test's mesh, and every grid of 24. | 21 |
| Another council might. | 39 |

The second row is a proof, since further cuts only add constraints. The third is an upper bound: it ignores roots, sites and the cuts around the new members. A better council might tolerate at least one more device in 50 meshes.
The planner now [searches for such committees](../../decisions/pinned-committees.md), which halves the share of the table above.

A smaller quorum is no fix either. Ten survivors may include only five signers of the last decision, and five members may be corrupt.

## Cost

A spread council has longer routes. On a mesh of 40 with four corrupt devices, the busiest device sent 425 kB and 481 kB in a cycle in two runs with it, where the compact placement stayed below 400 kB; later builds stayed below too.
Each agent runs the search when it loads a manifest.
