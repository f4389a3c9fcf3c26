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

## Open

- The first cycle of `field` with 4,000 devices is late on most seeds, and it is an eighth of that benchmark. Its last summaries reach the root after 17 to 22 s. It also waits for late sources past the cutoffs, since they have no previous input.
- `nexmoor search --metastable --max-nodes 150 --seeds 2040..2080` fails 3 seeds instead of 2, all on `shared` without MAC retries, whose hop time did not change. The new one, 2054, needs 2.5 times its usual bytes after an overload. It was not traced.
- The planner predicts 19.7 and 26 s for `valley` with 1,000 and 4,000 devices on Wi-SUN, which now take about 16 and 21 s. One seed of each is too little for a new fit.
