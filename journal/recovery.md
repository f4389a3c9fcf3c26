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

## Result, and what is left

`blackout` is at about its target. `storm` is not: 25 to 55 s. Most runs end with a further round for two or three devices whose records missed a batch by a second or two,
and that round costs as much as the first. The root waits for a quiet time because it cannot know that a leader holds such a record.
A notice from the leader would replace that guess and save about 4 s in each round. It is not built.
