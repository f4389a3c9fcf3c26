# How does a cycle keep its deadline while devices fail?

## Problem

`valley` with 4,000 devices on Wi-SUN settled in 24 to 33 s, but `field` was on time for only 27% of its devices, and many cycles took 40 to 130 s.
Seeds 1 to 6 gave 27 cycles. For each, a log of every arrival, send, timer and link verdict showed what the last summary and the last device had waited for.

| cause | cycles | cost, s |
| --- | --- | --- |
| The first cycle. Corrupt relays were found only 4 s before the window's end, and the guess missed in four. | 6 of 6 | 10 to 90 |
| The signers of a region lacked one shard batch. | 9 | 10 to 35 |
| Failed links had cut the center, so routes had 40 to 59 hops. | 4 | 10 to 20 |
| The root waited for one announced straggler, for three quarters of a round timeout. | 3 | 15 to 25 |
| A link failed under a part of the outcome. | most, for one shard | 6 to 12 |

My first guess was dead leaders. They caused none of these: four devices die in a cycle, and about one round in 25 meets such a death on its path. But 35 links fail in a cycle, so one round in three meets a new failure on a trunk.

## A batch that the signers had dropped

A shard batch without a trigger stays in the leader's pool until a round takes its region. A signer keeps a chunk for two rounds. `field` has two to four rounds in a cycle, so the binding batch named a chunk that only the leader still had.
The signers then waited 10 s before they fetched it, and each repetition of the request restarted that wait.

The leader now sends its pool again in each round, and a signer fetches a lacking operand after about 2 s.

## The timeouts predated the round

| Wi-SUN, 4,000 devices | planned before | planned now | measured |
| --- | --- | --- | --- |
| a hop | 272 ms | 136 ms | 60 to 130 ms |
| crossing the mesh | 12 s | 6 s | 7 s |
| a round | 84 s | 33 s | 24 to 33 s |
| round timeout | 133 s | 77 s | |

A planned round of 84 s made every full poll count as late from its start, so the root waited for any straggler. It also left no room for a second round in a long mesh.

Halving the hedge delay with the hop was wrong: the proposer then repeated its ballots in nearly every cycle, since its members' answers collide. The first four hops keep the former factor.

## Probes during the binding round

Fourteen root members kept probing dead members for four round timeouts, over 40 hops each. That was 16% of the bytes at the center's relays during the round. The probes now pause while a binding round runs, unless it has stalled.
Their evidence also went into every proposal, which then lost its endorsement without a request, at 1.3 to 4 s. It is now left out if it changes nothing.

These changes were measured together. On seeds 1, 3, 4 and 5, the warm cycles went from 29% to 70% on time. `valley` with 1,000 devices stayed at 19.5 s.

## A stalled link

A link under MAC retries failed after 3.5 to 11 s, since its probes back off like any collided frame. The five links of one dead relay failed one after another over 34 s, because only those with traffic were probed, and the tests reached six hops.

| option | result |
| --- | --- |
| Fail a link sooner. | [Measured before](failure-detector.md#the-probe-limit): false alarms cause reports, and changes of leaders. |
| Take a detour after 2.4 s of silence, and tell nobody. | 230 to 300 false alarms in a first cycle of 4,000. In a jam the frame has usually arrived, and only its acknowledgment is lost. The duplicates fed that jam: one cycle took 107 s and 1.5 MB, against 56 s and 0.5 MB. |
| **The same after two unanswered probes.** | 60 to 80 false alarms, and no such loop. Probes back off in a jam, so the count adapts where a time does not. |

The stall also starts the tests of the neighbor's other links, now up to 12 hops. A link that gets such a test fails after three probes instead of five, since two neighbors agree.
The death of a root signer that also relays went from +31 s to +10 s with the detour, and that of a summary's leader from +10 s to +7.5 s with the three probes.

## Cutoffs

Each level had its own limit on waiting, and none knew the deadline. A shard whose batches kept arriving could hold its region for 50 s. The root asked for a late region's previous table only when it carried that region, which added a round trip.
`Timing::compute_cutoffs` now derives the limits of all levels from `deadline`, and a unit test sums them.

A cutoff applies only if most sources have met it. Where all are late, the radio is slow, and closing without some would add a second round to a deadline that is missed anyway.

## What the next traces showed

| cause | cost | change |
| --- | --- | --- |
| The leader sent its pool again to the signers, but not to itself. Its own store had dropped the same chunks. | 4 s in a third of the regions, after an extra round | It is a recipient too. |
| An unscheduled round waited for announced batches, and was proposed inside the next input window. | a cycle of 45 s in `dusk` | It stops waiting two round times before the scheduled round. |
| The root's first signers held other summaries, so their votes without a request were missing. The proposer asked six more members, and each fetched eight summaries from it. | 10 s in a first cycle | It serves summaries only until it has the certificate. |

Asking the first signers before any spare member was tried for the last case. Four first cycles showed no gain, and it delays the hedge when two signers die, so it was dropped.

## One death in mid-round

The example `failover_times` kills each role in turn, in `valley` with 1,000 devices and seed 1. The goals were 5 s on `ideal` and 8 s on Wi-SUN. These are the added seconds; the last two columns are single kills, not a full run:

| role | Wi-SUN, before | Wi-SUN | `ideal` |
| --- | --- | --- | --- |
| proposer | 7 to 21 | 13 to 15 | 6 to 10 |
| signer of the root | up to 25 | 10 to 15 | 7 |
| leader of a region | | 9.5 | 4 to 7 |
| relay | up to 25 | 9 | |

A leader counts as dead only when all of its links have failed, so the slowest link's verdict sets these times. On `ideal`, a link test now halves the probes that a verdict needs.
That failed on `hopping` without MAC retries: the two tests that compare a poor link or a slow leader with a dead one exceeded their ratios. So it applies only without collisions.

The successor of a dead leader now continues without a request: a shard's until the cutoff, and a region's for a round time after the decision.

## What made `field` late after that

Seeds 1 to 5 of 4,000 devices on Wi-SUN were on time for 97, 87, 87, 8 and 87% of their devices.

| cause | points lost of 27 | evidence |
| --- | --- | --- |
| the first cycle | 10 | late in all five runs, and wholly so in four |
| two regions 40 to 50 hops from the root | 16, all in seed 4 | The guess reached them after their summaries, so most rounds took a phase. Half a shard's records also shared one bridge with their trunk. |

My first guess was that routes and moves repair too little. A comparison of each arrival with the shortest working path refuted the former: batches, summaries and outcomes take 0 to 2 hops more on average, even in the first cycle.
An idle hop takes 75 ms. The seconds go to single hops at a busy relay, and to the three causes below.

### Records that a relay drops before its test

A neighbor's test ends 5 to 8 s into the window. By then a relay that drops or alters everything has taken the first records, about 20 in a first cycle. Their devices took the reminder for one that had crossed the record, and answered only the repeated poll after the window. Nearly every region had such a shard.

| option | verdict |
| --- | --- |
| Answer every reminder. | It recovers no poll or request, and some reminders were dropped too. Not built. |
| Test the neighbors before the window. | Firmware can turn corrupt at any time. Not built. |
| **Keep what a neighbor is handed while its test is pending, and reroute that if it fails.** | Chosen. It sends nothing while all tests pass. |

### An idle radio that counted as overloaded

A radio is overloaded while a quarter of its latest frames have timed out, and its links then do not stall. That share changed only with further frames, so an idle device kept the value of its last burst. A dead link's queue also counted as waiting data, which made the device congested for as long as the link was dead.
So 40% of the dead links took 7 to 29 s to be bypassed, instead of 3 s.

The first cycle of 1,000 devices, seeds 1 to 3, each row on top of the one before:

| change | last device, s | devices congested when a link falls silent |
| --- | --- | --- |
| none | 28.0, 23.4, 28.6 | |
| retained envelopes, and 24 detours for a summary | 23.4, 20.1, 25.0 | 18% |
| a silent peer's queue does not count | 28.7, 21.4, 23.6 | 14% |
| **the share is reset after 10 s without an acknowledgment** | 17.9, 20.8, 21.7 | 4% |
| it averages 32 frames instead of 12 | 23.6, 19.4, 18.8 | 1% |

The last row was dropped, since one of two runs of `overload` was then late in the cycle after the fault. With all five rows, the first cycle of 4,000 devices went from 35, 36 and 43 s to 31, 29 and 35 s (seeds 2, 3 and 5).

### A summary that met eight failed links

A summary turned back four times within a second in a neighborhood with many failed links, and then vanished, by reading at the limit on detours. Its region was carried, and the last device settled after 97 s. The few items that a whole region waits for may now meet 24. That was seen once, and has no test.

### Why a failover still misses 8 s

| killed, 1,000 devices | all links have failed after | the successor then needs | added in all |
| --- | --- | --- | --- |
| proposer, before and after its proposal | 8.4 and 9.5 s | 4 s for the summaries; 7 s for both votes | 8.8 and 12.3 s |
| leader of a first site | 9.5 s | 5 s for the shard batches | 10.4 s |
| leader of a second site | 8 s | 4 s | 5.8 s |
| the same four on `ideal` | 2.8 to 4.5 s | | 5.2 to 6.0 s |

Deposing a leader once two of its links have failed would save up to 3 s on Wi-SUN and 1 s on `ideal`, which does not reach 8 s for the proposer. A leader on the path dies in under 1% of the cycles of `field`, and two false alarms at a jammed one may be as frequent, so I did not build it.

On later code, with other placements, the same four deaths added 6, 10, 31 and 10 s on Wi-SUN. In the third, two neighbors needed 15 s for their verdict, by reading because they were congested. A link test now limits that to five probes, and the successor took over after 12 s.
That death still adds 25 s: the successor has only two links left, on which every shard's batches arrive twice, as a repetition and as the answer to its poll.

### `dusk`

Seeds 1, 4 and 5 of 1,000 devices were only 47 to 61% on time. With a fifth of the devices off or cut off, the mesh is close to falling apart: one round took 236 hops, 84 of them between devices and their collecting leader. Three further causes were seen, and only the first was addressed:

- A moved mesh kept its placement after the devices had returned, since the survey stood for 8 cycles. A change in the number of absent devices now ends it. Its gain was not measured.
- A collecting site was cut off from its shard, so 50 devices sent their records over 25 to 50 hops. Collecting sites do not move.
- Seed 5 did not move at all. By reading, that is because a congested mesh never surveys its links.

On later code, seed 1 was 82% on time in its first nine cycles, against about half before.

## Open

- The first cycle of `field` with 4,000 devices is still late on most seeds, and it is an eighth of that benchmark. The untraced seeds 6 and 7 took 56 and 76 s, and seed 4 took 41 s, so the gain on seeds 2, 3 and 5 did not carry over. Over seven cycles, seeds 6 and 7 were 86 and 76% on time, and their busiest devices sent up to 596 and 1,092 kB, in cycles with three to five further rounds. Seed 7 also lost a third of its devices in two later cycles, which were not traced.
  In seeds 4 and 7, routes of 40 to 55 hops have to be found during the window, and the guess reaches distant sites after 21 to 27 s. In seed 6, a stand-in leads a region, and its summarizing leader spends 10 s on fetching the table.
- `nexmoor search --metastable --max-nodes 150 --seeds 2040..2080` fails 3 seeds instead of 2, all on `shared` without MAC retries, whose hop time did not change. The new one, 2054, needs 2.5 times its usual bytes after an overload. It was not traced.
- The planner predicts 19.7 and 26 s for `valley` with 1,000 and 4,000 devices on Wi-SUN, which now take about 16 and 21 s. One seed of each is too little for a new fit.
