# The 3-robustness test

## Problem

A device's label depends on whether it lies in a 3-robust region of the honest mesh. Deciding 3-robustness is coNP-hard. Every agent
repeats the test when the set of excluded devices changes, so it must take about a millisecond at 4,000 devices. It must be sound, and it
must cover every honest device of the acceptance scenario `robust`, with none, some or all of the corrupt devices removed.

## Design

`find_robust_nodes` grows regions from small seeds, by the rule that a node with 3 neighbors in a 3-robust graph keeps it 3-robust.

- **Seeds lie in one device's closed neighborhood**, which fits in a bit mask, since a device has at most 16 neighbors.
- **The smallest seed is not the 5-clique.** The 5-clique minus one edge is 3-robust too: enumeration finds 11 labeled graphs on 5 nodes,
  the clique and its 10 subgraphs. That seed is a triangle with two common neighbors, which one AND of two masks finds.
- **Without such a triangle**, the neighborhood is peeled to its 2-core and, if 5 to 7 nodes remain, checked with its hub by enumerating
  subsets. This finds seeds such as a hub over K(2,3).
- **Regions are never merged**, because the union of two 3-robust graphs that share a node or two is not 3-robust.
- **A seed is skipped only if one known region holds all of it.** Skipping every seed whose nodes are covered would be cheaper, but its nodes
  can belong to several small regions while the seed itself grows over the whole mesh. Each node remembers its largest region, so that once
  the large one is found, all later hubs are skipped after one scan of their neighbors.

## Measurements

Against the definition, by brute force (`crates/nexmoor-plan/tests/planner/robustness.rs`). "Sound" means that every reported node lies in
some 3-robust induced subgraph.

| graphs | sound | 3-robust graphs recognized in full |
| --- | --- | --- |
| all labeled graphs on 4, 5 and 6 nodes | yes | all |
| all 2,097,152 on 7 nodes (an ignored test, 20 s) | yes | 72,304 of 73,816 (98%) |
| 1,600 random graphs on 7 to 10 nodes, with 0 to 2 nodes removed | yes | not counted |

On the acceptance scenarios, with none, half and all of the corrupt devices removed. Times are the best of 10 calls on a busy x86-64 server.

| scenario | honest devices not covered | time |
| --- | --- | --- |
| `robust`, 1,000 devices, seeds 1 to 5 | 0 | 0.3 to 0.6 ms |
| `robust`, 4,000 devices | 0 | 1.4 to 2.0 ms |
| `valley`, 4,000 devices, seeds 1 and 2 | 3,920 and 3,909 of 3,920 | 0.1 to 0.2 ms |

## Limits

A 3-robust region in which no node is adjacent to all of a seed is missed, and its devices count as weak, which is the safe side. On `robust`
the time goes into small regions that are grown before the one that covers the mesh; that was fast enough, and no other seed order was tried.
