# Recovery from an outage

## Problem

`storm` and `blackout` allow 30 s at 4,000 devices from the last fault until every device has settled. One round takes 17 to 20 s, so a recovery has one and a half rounds.
The first version took 39 to 69 s on `storm`. A trace of every item by kind and time showed each cause below. Figures are single seeds, and move by 10 s with any change.

| symptom | cause | change |
| --- | --- | --- |
| 113 s | The last 65 devices waited for the airtime budget. | A larger budget for rounds that many devices need ([overload](overload.md)). |
| 72 s and 1.5 MB after a blackout | A round that was 35 s overdue carried a region to meet its deadline. The region then sent its 33 chunks again, and four signers fetched those that were still queued. | The deadline counts from the window's end. Chunks outlive their round. A fetch waits while chunks still arrive. |
| A decision 16 s late | A stand-in proposer abandoned its open view when the first one returned, and the council made the next view wait. | A proposer finishes its view. |
| Routes of 58 hops, 45 s after a partition | Probably this: each timeout added 4 hops of penalty to each relay of the best route. | Penalties start at a quarter of that, and end when a link recovers. |
| Four regions polled twice | A paused root counted its own stall as the leaders' silence. | A stall excuses the timeouts that it covers. |
| A round 34 s late | Its own decision moved the root to another member, and the old one dropped the round. | It finishes the round. |
| A second round for devices that had already returned | A late round was proposed from summaries that were 20 s old. | A round that has missed its deadline waits until the summaries stop changing. |

After these, `storm` took 41 to 95 s at 4,000 devices and 30 to 54 s at 1,000, and `blackout` 29 to 47 s. I blamed single records that missed a batch by a second or two. That was the smaller cause.

## Several leaders, one batch

A log of every record's demand at every leader showed the larger one. An outage leaves two or three leaders in a region, each with some of the records, and the root takes one batch.
So each further leader cost a further round of 10 to 18 s.

| option | judgment |
| --- | --- |
| Stand-ins forward all records to the first leader. | For some seconds after an outage, members disagree on who is first. Up to 25 kB would cross 30 hops, perhaps twice. |
| The summarizing site merges batches. | The merged table would be on one site only, against T3. |
| **A leader builds on the other certified batches.** | Chosen. Every member has them already, and each entry is still the result of admitted records. |

## Notices

The root used to wait until the summaries had been quiet for a crossing time, which is a guess. A notice replaces that guess by the leader's knowledge.

Means of the worst cycle. Rows are cumulative, on 12 to 36 seeds at 1,000 devices and 8 to 12 at 4,000; differences under 3 s are noise.

| change | `storm` 1,000 | `storm` 4,000 |
| --- | --- | --- |
| before | 37.2 s | 42.7 s |
| united batches and notices | 28.8 s | 52.4 s |
| a heartbeat; a stand-in for an outage yields at once; reports of recovered links are not damped; a crossed link counts as working | 24.7 s | 36 to 40 s |
| no growing interval between batches; a poll skips the devices in another leader's roll call; notices are withdrawn; a record that repeats the pooled one has no demand | 27.1 s (median 22) | 30.3 s |
| summaries go to the first proposer as well as to a stand-in that has asked; a returning member gets the batch | 21.6 s | 31.0 s |

Removing one rule at a time at 1,000 devices, the crossed link was worth 2 s and a stand-in's yielding after a decision 4 s. Higher priorities for repetitions, and a leader's quiet time of twice the length, changed nothing.

What went wrong on the way:

- Notices first made 4,000 devices slower. The first proposer now waited long enough for the second to take its turn, and that one proposed from old summaries. The heartbeat counts as progress, once.
- I let a notice start the round, to fetch the other regions' summaries early. A leader that could certify no batch then caused empty rounds without end.
- Waiting for the window's last inputs until the carry time made a cycle of `field` late, and lowered `streaming` from 100% to 90%, since any later input renewed the wait. The wait now leaves three times the stages' time.
- Each poll gets a new record, so two leaders' tables always differ. Comparing digests made them merge each other's batches until the limit. They now compare boots and inputs.

## Waiting clients

The simulator's clients had never asked for a round, and real ones do. That explained the gap to 1,000 processes: with waiting clients, `storm` at 1,000 went from 25 to 50 s, and at 4,000 from 35 to 52 s.
Each returning device's client closed a batch at once, and the root waited for nothing. Such a record now counts as part of the recovery, and a mesh whose round is a third of its window starts none there. Both kinds of client then took the same time.

## `blackout`

Each device sent its boot, its retried input and the answer to a poll, so a region of 400 took 12 s to hear. A link now keeps one unsent record of each device, and a poll that has crossed an unconfirmed record gets no second one.
With a longer wait before a late roll call carries a region, that took 4,000 devices from 29 to 24 s, and 1,000 from 23 to 18 s.

## What is left

A recovery at 4,000 devices is about 8 s until the last record has arrived, 5 s until its summary has, and 13 s for the round. That leaves 4 s for any tail, so about half of the seeds of `storm` miss the 30 s.

Three causes of late rounds were traced and not removed:

- A dead bridge near the center put both computing sites of several regions over 60 hops from the root, for every cycle of an hour. The sites or the root would have to move with the links' state.
- One region's records reached its leader up to 18 s late, so the first cycle took a second round. I suspect one saturated relay, which the planner's load model underrates.
- Clients that never stop waiting keep the mesh at 3 MB a cycle, and lower `streaming` to 98% at 4,000 devices and to 83% at 1,000. The wait for quiet probably voids the budget there, as it once did under [overload](overload.md).

Steering the reply to a repeated outcome fetch away from the request's path made a misrouting relay's test worse, and broke four others.
