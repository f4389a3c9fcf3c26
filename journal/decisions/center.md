# The center: from the summaries to the decision

## Problem

Once a round has one phase, the endorsement and the council's two votes are on its critical path. On Wi-SUN at 1,000 devices they took 10 s.
A trace showed that the cause is the proposer's radio and not the distance. Its neighbors are hidden from each other, and they answer one multicast at the same moment. Their frames collide through all MAC retries, and the link repeats them only after 1 to 6 s.

## Measurements

Seconds from the last summary's arrival at the proposer to the decision: `valley` at 4,000 devices on Wi-SUN, seeds 1, 2, 3 and 61, three cycles each. Aggregated certificates and the guess were in use.
Single cycles range from 2.5 to 12 s, so a mean has a standard error of about 0.6 s, and smaller differences are noise. The rows with 14 members or with merging ran a few commits later than the others.

| members asked | route | merged votes | mean | kept |
| --- | --- | --- | --- | --- |
| 16; the proposer forwards the summaries and asks for the endorsement | tree | no | 5.8 | |
| 11 | tree | no | 6.3 | |
| 11 | shortest paths | no | 5.6 | |
| 13 | shortest paths | no | 4.6 | |
| 14 | shortest paths | no | 5.5 | |
| 11 | shortest paths | yes | 6.9, or 5.3 without two cycles that missed | |
| 14 | shortest paths | yes | 5.3 | |
| **11** | **tree** | **yes** | **5.1; median 4.0** | yes |

- **The nearest quorum alone gains nothing.** I expected it to. It sends a third less, but then waits for the slowest of all 11 links, where 16 members leave five to spare.
- **Spare members and merging each recover that loss.** I kept merging, because it also sends least through the proposer, which is one of the busiest devices. The tree suits it: the tree has fewer branches at the proposer than the shortest paths, and a chain has no hidden terminals.
- **Two spare members beside merging** were meant for a member that dies unnoticed. On `field` at 1,000 devices, seeds 1 to 4, 33 of 47 cycles were wholly on time without them and 32 with them, so I left them out.
- **Endorsing unasked** took the endorsement from 1.2 s to 0.5 to 0.8 s after the last summary.
- A council faster than about 3.5 s gains nothing, since the outcomes travel meanwhile.

## What made single cycles slow

| cause | evidence | change |
| --- | --- | --- |
| The request for the endorsement timed out while the signers still received summaries. | Four spare members fetched 20 kB through the proposer, and the center took 15 s. | The timeout and the hedge delay include the summaries' relay time. |
| The proposer repeated its requests for the full poll just after the window. | 8 requests and 8 replies crossed the center beside the summaries. | They wait half a round time longer. |
| After a cycle with a phase, the cutoff for carrying a region fell to 10 s. | A quorum arrives at about that time, and the last region 2 to 4 s later. A carried region took 105 s and 1.7 MB. | The wait is at least 1.5 times the quorum's. |
| A late quorum sent a heartbeat to 15 proposers. | Their turns were over a minute away. | It is sent only after a quarter of their timeout. |

I also tried to leave the first copy of a summary unconfirmed, since the endorsement soon follows. That saves 88 B a region, and repeats 500 B or more whenever another region is late, so I took it back.

## The forecast

| option | verdict |
| --- | --- |
| No forecast | Warm cycles mostly hit, but the first cycle takes a phase. |
| Shards send 5 s before the window's end. | The guess arrived 1 to 5 s after the window in warm cycles, and up to 14 s in first ones. The first summaries are drafted at 5 s. |
| **8 s before** | Chosen. The guess arrives between 2 s before and 5 s after the window in warm cycles. |
| Summarize again when a late guess arrives. | Not built: it adds summaries where the radio is busiest. |
| **Wait for the guess where no earlier round supplies one.** | Chosen. Before, 2 of 4 first cycles missed because the guess came after a summary. The slowest region came later than the guess in all four, so the wait cost nothing. |

A region first sent its forecast 4 s before the window's end, with or without all shards. In a first cycle 10 of 64 shards were up to 2 s later, and without a table their devices were left out, so the round missed. It now waits until 2 s before the end, and until 4 s after it in a first cycle.

## A miss, and a dead proposer

With `groundwater.value_bytes=7`, the solve takes one phase. At 4,000 devices, seeds 1 and 2, a warm cycle then took 29 s, and a first one 43 and 49 s. The phase runs while the council votes, so I did not build eager votes for its result.

Killing the proposer at 1,000 devices, 6 s before the window's end and 5 to 12 s after it, added 8 to 15 s to a cycle of 18 s. Its links take 7 to 12 s to fail, and the next proposer then repeats both votes.

## A summarizing leader that withholds its work

The proposer asked that leader again in each cycle, once or twice, before it turned to the next member. Under a period of 12 s, a round then sometimes ended in the next cycle, just as all leaders were demoted, and two proposers competed for it.
A full poll now first asks the member that led the previous summary.

## Further rounds

Every warm cycle at 4,000 devices had a second round. Its cause was one or two devices with corrupt firmware at the edge of the mesh. Their only neighbor accuses them, so they are absent, and the leader polls absent devices after the round.
The answer counted as a late reading, which starts a round. A device whose only neighbor accuses it now starts none. One with two neighbors, of which one accuses it, still can.
These rounds follow the binding one and do not delay it, but they double the busiest device's traffic.
