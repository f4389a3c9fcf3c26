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

[Performance](../../docs/performance.md#state-between-cycles) has the current figures.

The size of the saving batch decides whether a large mesh keeps up. With a transient aquifer, curtailment and allotments at 4,000 devices on Wi-SUN:

| encoding | largest saving batch | last settled device in three cycles |
| --- | --- | --- |
| a usage for each device, and a first state without a reference | 21 kB | 44, 280, 280 s |
| a usage for each group and region, and a first state relative to the previous device | 3.9 kB | 39, 47, 86 s |

At 21 kB a batch took over 20 s on one route. Its round timed out, each retry sent it again, and the late binding round pushed the next save into the next window.

Not tried: leaving the state out of the batch, since most site members can compute it.

## Shorter rounds with state

Seconds from the proposal to the last device, for 4,000 devices on Wi-SUN with a transient aquifer. Each figure is one run of seed 1, as first cycle / second cycle, and the rest of the round changed between the rows.

| change | allotments | each farm's mean as the reference | `curtail` |
| --- | --- | --- | --- |
| before | 25 / 19 | 39 / 38 | 13 / 22 |
| the fixed part of the outcome leaves with the endorsement | 18 / 23 | 50 / 33 | |
| that part at a lower priority than the phases | 21 / 18 | 36 / 28 | |
| forecasts read the stored heads | | | 14 / 21 |

A part had 1,000 to 1,350 bytes with every group's value, and all of it waited for the last phase. The way down fell from 7 to 11 s to under 4 s, but the early bytes slowed the phases by as much until those could overtake them.

With `curtail`, the second cycle now takes no phase. It was no faster, since 10 bytes for each stored head split every part into cells. Those now take under 5 bytes.
Under caps, a forecast now supplies the price while no cap above 0 is expected to bind, and leaves out the exhausted groups. With six exhausted farms and ample allotments elsewhere, the second cycle took no phase and 30 s in all.

Still slow: a first cycle under caps takes a retry; a cycle in which 15 farms ran out at once took 63 s; and a reference by group takes three phases.
To speculate on that reference, a box needs an interval for each farm that spans two regions. Sending a device only its own groups' values would save more, but every answer promises all of them.

## State that depends on an iteration

When the log abandoned an iteration, a balance or an aquifer downstream was lost, since valves may have acted on a result that no site could produce.

| option | verdict |
| --- | --- |
| Count the cycle as skipped | It would silently drop water that was pumped. |
| The council stores the certificate before a downstream stage begins, and refuses to abandon it | Sound, but a further vote in every such round, and the values can still be lost with their site. |
| **The planner refuses such a workflow** | Chosen. A mean and a solve have methods without an iteration, which are faster too. An iterating stage may still keep its own state. |

## Wrong guesses

- The simulator wraps each algorithm, and the wrapper did not forward `get_state`. A stage then silently had only its last answer as state.
- The ledger recomputed whole summaries without stages, only to compare memberships. With state, that panicked in the first cycle, and the first trial did not notice that the recorder had exited.
- `simulate` judged a transient aquifer against its steady solver. It now skips that check for workflows with state.
- `auto` chose Jacobi for a small transient aquifer. A blackout abandoned an iteration after some devices had its result, so the next cycle's curtailment read older heads and left the central solver by 4%. `auto` now solves directly if a stage reads the previous heads.
- The first measurements had 30 or 1,000 devices and one feature at a time, and hid the size of the batch.
