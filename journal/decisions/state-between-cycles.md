# State between cycles

## Problem

A transient aquifer and a season's allotment both need the last binding result. Clients that added results and resubmitted them were 15 m off after one suspension, with settled labels.
The state had to count each binding round exactly once, outlast suspensions, advance over skipped cycles, and cost other workflows nothing.

## Options

| where the state is | outcome |
| --- | --- |
| in each device's record | not built: a failed device cannot update it, a corrupt one can forge it, and rows without a device have none |
| in a store of its own at the sites | not built: it would repeat the tables' signatures, repair, archive and migration |
| in a summary that advances without a batch | not built: a table would then have two successors |
| in the region's table, saved by one batch after the binding round | shipped; see [stored state](../../docs/internals/state.md) |

| question | rejected | chosen |
| --- | --- | --- |
| skipped cycles | one long step, which differs from a central solver | up to 16 exact steps, one phase each |
| an iteration that never finishes | running it again, which cannot give the same bits | the log abandons it, and the next step applies its pumping |
| a new manifest | sealing the old log first, which changes every migration | the old log stops binding and saves; otherwise the state is lost |
| a stuck sensor | substituting in the summary, which changes queries, reuse and replay | the device substitutes, since it could submit any valid value anyway |

## Measurements

`nexmoor simulate` on the `valley` scenario with Wi-SUN radios, seed 1. Each cell has the three cycles' last settled device, and the busiest device's traffic in the third.

| workflow | 1,000 devices | 4,000 devices |
| --- | --- | --- |
| built-in | 24.1, 19.5, 19.9 s; 117 kB | 28.7, 23.4, 22.3 s; 126 kB |
| transient aquifer | 21.2, 18.2, 19.0 s; 133 kB | 30.3, 25.9, 25.3 s; 251 kB |
| transient aquifer with curtailment | 21.7, 21.4, 25.4 s; 170 kB | |
| an allotment for each farm | second and third: 18.1, 21.9 s; 176 kB | |
| the mean of each farm as reference | 29.4, 23.9, 28.4 s; 133 kB | |

The first save carries two whole states with their keys. In that cycle the busiest device sent 599 kB instead of 176 kB at 1,000 devices, and 727 kB instead of 297 kB at 4,000.



## Wrong guesses

- The simulator wraps each algorithm, and the wrapper did not forward `get_state`. A stage then silently had only its last answer as state.
- The ledger recomputed whole summaries without stages, only to compare memberships. With state, that panicked in the first cycle, and the first trial did not notice that the recorder had exited.
- `simulate` judged a transient aquifer against its steady solver. It now skips that check for workflows with state.
