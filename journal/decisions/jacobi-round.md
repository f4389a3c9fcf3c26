# Jacobi in the sharded round: shards as units, and no round that waits

[The manual](../../docs/internals/hosting.md) describes the mechanism. Times are those of the slowest device in `valley`, with 20% loss and 2% corrupt devices, as first cycle / second cycle.
The rest of the round changed between the tables, so compare rows only within one table.

## Problem

`method = "jacobi"` took 128 / 100 s on 1,000 Wi-SUN devices and 47 / 36 s on 4,000 with an ideal medium, against targets of 60 and 30 s. Eleven known issues recommended `direct`.

The warm cycle on Wi-SUN, from `--trace-rounds` and `--trace-iterations`:

| until | step | cause |
| --- | --- | --- |
| 17 s | the allocation reaches the median device | the ordinary round |
| 67 s | the iteration | 140 values for each device. Their 6 kB took 126 kB of radio bytes, and a decade of error took 7.4 s. |
| 91 s | the commits | 500 signed commits of 103 bytes pass through one radio |
| 100 s | check and second outcome | |

## The roofline of a unit for each device

A value of 30 bytes costs about 260 on the air, or 17 ms with its backoff. A device sends and receives 3.3 for each exchange, with 20% loss: 140 ms if the radios never collided. They reach about a third of that, so an exchange takes 0.4 to 1 s.
A numerical model of the same mesh gave these exchanges for a warm start. In the last column, links around an excluded device are three times slower, which is kind: their detours have up to 10 hops.

| update | synchronous | random delays | and slow detours |
| --- | --- | --- | --- |
| textbook | 87 | 91 | 120 |
| echo cancellation, as built | 41 | 47 | 61 |
| that, over-relaxed by 1.2 | 35 | 39 | 59 |
| larger gains, as in optimized Schwarz (best of 15) | 22 | 30 | 54 |

I expected acceleration to halve the time. It does so only without detours, and it voids the travelling bound. So the floor is about 50 exchanges or 20 s, plus the ordinary round of 17 s, plus 13 s for aggregated commits and the check.
That is 50 s warm and over 60 s in a first cycle, after perfect tuning.

## Options

| option | verdict |
| --- | --- |
| Devices, with commits aggregated at the collecting sites | 50 s or more, as above. Not built, so `unit = "device"` still takes about 100 s there. |
| Commit only the rows between regions, and let the sites solve the rest | Fast and small, but the devices' values would not be the answer. In a mesh of one region the iteration would be decoration. |
| Let the site smooth the committed values | The same objection, by degrees. |
| Round every result to a grid, so that any method gives the same bits | It needs 1e-13, or a tie-break by the direct method. |
| Regions as units (`block_jacobi`) | 36 / 35 s at the time. But at 1,000 devices that is two hosts which each solve 75% of the system. |
| **Shards as units, at the collecting leaders** | Chosen: 16 units at 1,000 devices and 65 at 4,000, with about 4 exchanges. |

The roofline of the shards is the ordinary round, less the council's vote, plus the task (2 s), 4 exchanges (2 s each), the commit (2 s), the check (3 s) and the signatures (3 s): 15 s more than `direct`. It takes about 19 s more.
`direct` stays faster in every case, since each region already holds all its inputs.

A collecting leader has no table. It could use the records that it has collected, but a restarted or substitute leader has none. So the storing leader sends the right-hand side, 200 bytes, in the request that fetches the commit. Its repetition also restores a restarted host.

## Each change

1,000 devices on Wi-SUN, seed 1:

| change | heads | allocation | median device |
| --- | --- | --- | --- |
| a unit for each device | 128 / 100 s | 26 / 20 s | 126 kB |
| shards, with packed operands and commits; overlap 4 | 49 / 39 s | 35 / 24 s | 20 kB |
| overlap 6 | 45 / 40 s | 30 / 26 s | 19 kB |
| overlap 9 | 49 / 38 s | 38 / 25 s | 20 kB |
| overlap 12 | 49 / 44 s | 37 / 29 s | 20 kB |
| the overlap with the fewest bytes (5), and votes without a request for both outcomes | 44 / 37 s | 29 / 26 s | 19 kB |

A deeper overlap saves exchanges and adds peers, whose values share the few links between farms. The overlap hardly matters, so the planner minimizes bytes.

When the hosts start. Means of seeds 1 to 3 and both cycles; `direct` settles both stages in about 20 s:

| variant | heads | allocation |
| --- | --- | --- |
| on the endorsed proposal | 43.6 s | 23.3 s |
| **that, and the predicted outcome is sent early** | 42.2 s | 24.0 s |
| that, but only the first value before the decision | 45.5 s | 24.5 s |
| only with the certified outcome | 47.3 s | 20.1 s |

The early start buys 5 s of the heads with 4 s of the allocation, since the values collide with the council's votes. At 4,000 devices with a transient aquifer it costs the allocation under 1 s, and gains 5 to 10 s. I kept it.

The predicted outcome needs a result that is known in advance. So a check that has reached the planned error states that bound in place of the measured one, which costs each head one more bit.
At 1,000 devices its gain is within the noise. At 4,000, the 8 parts of 550 bytes took 7 to 9 s to leave one storing leader, and the warm cycle fell from 42.8 to 40.4 s (one run each).
In that run an aggregate took 9 s to reach the proposer, so parts that cross the council are no longer sent early. The next build took 35.8 s.

A lower link priority for the values changed nothing on Wi-SUN, where the loss is from collisions and not from queues. With an ideal medium that build was 4 s slower, probably since only critical messages are sent twice.

## No round waits for an iteration

The known issues had three causes.

**A later round ended the binding iteration**, so leaders held back new inputs, and restarted hosts sent empty commits. Now a host keeps the binding round's units beside the latest round's, and both mechanisms are gone. Two things went wrong at first:

- Once a later round was complete, all 4,000 devices fetched the unfinished binding outcome, which took 23 MB. They now wait for it until it is overdue, and a restarted device reads it by the entry of its earlier outcome.
- Two iterations on every device used up the airtime budget, and neither converged. Those now run one after the other. `cola` has no warm start, so its second round can still lack airtime.

**The root lost its quorum of 6 in 8, or a member split its votes.** A fallback to `direct` is unsafe there, since the iteration's result may already be signed.

| option | verdict |
| --- | --- |
| A later round decides the result | It needs forks in a member's history, and a round for each stage. |
| 7 of 8 for a result, and 5 of 8 to abandon it | Two dead members then block the normal case. |
| **The council signs once** | It has a quorum whenever rounds are decided. It costs 0.5 to 3 s, since 11 members need the aggregates. |

A member signs only for the leading proposer until the iteration is overdue. A corrupt leading proposer can still split the votes, as it can spoil a cycle in other ways.

**Only the first storing site held the checked values.** The other sites' leaders now fetch a copy, about 1.5 MB for a mesh of 4,000 after the round.

A failed check used to be retried four times. It now leads to `direct` unless another attempt would meet the deadline. That took a cycle with a device that turns corrupt from over 60 s to about 31 s.

## Result

[The solvers' page](../../docs/reference/solvers.md#measurements) has the current times. When the shards were new, at 4,000 devices with an ideal medium, both seeds meet the 30 s, one by 0.2 s. On Wi-SUN, five of six cycles meet the 60 s.
The transient aquifer meets its 40 s only in a warm cycle, and only without the stored state, whose error bound is 1,000 times tighter. `auto` therefore stays with `direct` at 4,000 devices on Wi-SUN, and takes Jacobi with an ideal medium (21 s in the first cycle) and at 250 devices on Wi-SUN (21 / 18 s).
It takes the shards as units wherever there are several: at 600 devices, a unit for each device was on time too, but the busiest device sent 640 kB.
That run also failed checks without a fault. The devices' stopping rule assumed that coupled rows share their errors, which a dominant diagonal refutes, so it now has a lower limit.

On 90 real agents with shard units, and 40 with a unit for each device, I killed, paused and wiped agents 2 to 8 s after the input window, up to all of them at once. All 12 cycles settled without a wrong answer, within 15 s and 29 s of the last fault.

## A transient aquifer on 4,000 devices

Its heads took 45 to 49 s in a first cycle and 39 to 40 s in the second, on three seeds with `storage_m2` of 100. The target is 40 s. The table counts from the proposal, which is made 9 to 18 s after the window, and which no iteration affects.

On an idle radio, a crossing between the root and a first storing site takes 3 s, and the way from there to the devices 2.5 s. With shards, the chain has three crossings, the task and the commit (2 s each), two exchanges (2 s each), the council's vote (1.5 s) and that way down.
That roofline is 21 s. Collisions with the first outcome made it 31 s.

| change | from the proposal to the heads | runs |
| --- | --- | --- |
| shards, as above | 30.5 to 34.6 s | 6 |
| regions (`block_jacobi`), from the decision on | 29 to 32 s | 4 |
| shards with overlap 6, which needs one exchange | 34 s | 2 |
| shards; the second outcome as an update, and announced as late as a first one | 29 to 31 s | 4 |
| and commits at the highest priority, and updates that cross the council sent early too | 26 to 30 s | 5 |
| that with regions, from the endorsement on | 25 to 28 s | 4 |
| **regions at the computing sites** | 21.5 to 27.5 s | 9 |
| that, with the commits for the first site at a low priority | 23 to 46 s | 4 |

**The second outcome.** A device timed its announcement from the first outcome of the snapshot, so it announced the second at once. Its neighbors then fetched what was on its way: 2,000 copies of 620 bytes, against 3 with `direct`.
The second part also repeated the header and the tags. As an update it has 240 bytes instead of 560. Together they took the way down from 5 s to 3 s, but the check slowed by as much until the commits could overtake the parts.

**The computing sites** hold the table, lie 10 to 25 hops from the root instead of up to 37, and relay no outcome. A five-minute step needs one exchange between the regions at an overlap of 7, and each host solves about a fifth of the rows.
This is the design that I had rejected for a steady aquifer on 1,000 devices, where two hosts solve 75% each. So the planner takes regions only for a local system, and only within a third of the rows.

Two things went wrong there. In one run another site had certified the summary, so the host had no table, and the heads took 87 s. It now fetches the table when it is asked for its commit, and that run took 45 s.
And commits that reached the first site after the result were dropped, which sent the proposer through that site's members one by one. They now count until the site has the values.

| idea | why it was not built |
| --- | --- |
| Iterate on the guessed box before the summaries | The listed devices are not affine, and their corrections need an exchange of their own at 1e-9. |
| Let the check ride on the decision | The right-hand side follows from the proposal, so the decision would wait for the iteration. |
| Let the council, and not the site, wait for the decision | The decision's way out is on the critical path in two of three traces, so it may gain 2 s. The aggregates would then collide with the decision's votes. |

**The overlap.** With an ideal medium, a tie in bytes selected 8 exchanges at overlap 3, and two hosts 38 hops apart took 30.1 s on seed 2. At overlap 9 it took 27.7 s. The planner there minimizes bytes times seconds.
On Wi-SUN that rule selects overlap 10, which gained the heads nothing in six cycles of 1,000 devices and cost the allocation 4 s, so bytes still decide there.

With all of that, the first cycles of seeds 1 to 6 took 35.5, 37.8, 41.3, 38.5, 40.2 and 35.6 s, and the second cycles of the last two 32.1 and 29.6 s. Seeds 5 and 6 were new. So two first cycles of six still miss the 40 s.
With an ideal medium, seeds 1 to 3 took 21.0, 26.5 and 23.6 s.

## What is left

- Seed 3 lacked nine readings in its binding round. Four further rounds followed, and the last heads settled after 207 s. Those heads wait for the saved state and then iterate again. Why the first of those rounds were slow is not traced.
- The check still crosses the center twice, which takes 11 to 14 s at 4,000 devices with the way down. The goal of 25 s needs a design without that, and `auto` stays with `direct` there.
- A value that a relay drops comes again only after half a phase timeout. In the first cycle of seed 1, before the corrupt relays were known, the last commit came 16 s after the median one, and the cycle took 62 s. Values have no acknowledgment, so a shorter timeout would repeat all of them.
- Half of a value's 125 bytes are its signature.
- A transient aquifer saves its heads in a further round, whose new input snapshot runs the iteration again.
- The hosts stop about one decade later than the check needs, which is 3 s at 1,000 devices.
