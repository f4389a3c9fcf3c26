# How does a reading reach the root sooner?

[Collecting records](../../docs/internals/collection.md) describes the result. Figures are for `valley` on Wi-SUN, in seconds from the end of the input window to the proposal, unless stated.
The runs of 4,000 devices use seeds 1, 5, 61 and 62, of which the last three had the worst [first cycles](first-cycle.md).

## The problem

A warm cycle's proposal came at 14 to 17 s, and a first cycle's at 18 to 30 s. An idle hop takes 0.07 s, and the farthest reading crosses about 57: 4 to its collecting site, 18 to the storing site and 35 to the root.
With three certificates of 0.5 s, the roofline is about 6 s. So most of the time was not distance.

`--trace-file` gave the delay of every hop. The median was 0.08 s, but one in a hundred took over 1.4 s, and one in a thousand over 3 s. About 2,000 hops after the window are on some critical path, so that tail sets the time.
A temporary log of every MAC attempt showed its mechanism. Two senders that do not hear each other retry together until one has used all eight attempts, and the link repeats the frame 0.7 to 3 s later.
A frame of 1 kB also makes its sender deaf for up to 0.5 s. A device that is offered more than about 1.5 kB/s loses most frames.

## Each change's gain

Each row includes the earlier ones. Other parts of the round changed between rows 3 and 4.

| | change | warm cycle | first cycle |
| --- | --- | --- | --- |
| 0 | before | 15.0, 13.7, 16.8, 14.6 | 17.8, 30.0, 28.9, **17.5** |
| 1 | each watcher of a leader has its own phase | 10.7, 11.7, 19.2, 11.1 | 35.0, **19.6**, **24.3**, 27.5 |
| 2 | early batches, silent leaders, earlier tests of the neighbors | 11.3, 9.6, 10.9, 10.5 | 15.6, 27.5, 29.8, 22.5 |
| 3 | no margin at the shard, evidence against a corrupt member at once, early batches 2 s sooner | 8.4, 11.2, 9.2, 10.5 | 15.8, 15.3, 19.5, 20.1 |
| 4 | a probe every 3 s, a longer delta in place of streamed batches | | 17.5, 17.2, 16.1, 16.7 |

Bold marks a cycle that needed a second round. Rows 2 to 4 combine several changes whose own gains were not measured at 4,000 devices.

**The probes of the watch** were the largest single cause, and no trace of messages showed them. Every neighbor of a leader probed it at the same instant in each second, so hidden terminals jammed each of 80 leaders for 130 ms a second, and a lost probe paused its link.
On 1,000 devices (six seeds), even probes with phases cost time: without any, a warm cycle settled in 16.1 s instead of 18.7 s. At one in 3 s (eight seeds), the first cycle settled in 20.0 s instead of 23.7 s, and its busiest device sent 160 kB instead of 196 kB.
A dead leader is found about a second later.

**Early batches.** Before, a shard sent a forecast of 280 B, and in the first cycle up to five batches whenever 240 B had accumulated. One batch of half the records is no longer than that forecast, so it replaces both, and the shards' level of the forecast is gone.
The shards of a region take turns, so these batches seldom meet.

**Silent leaders.** A storing leader forwarded each of nine batches to two signers and three followers, and confirmed it, all over the relays on which the next batch was arriving. It now serves only its signers until it closes.
Those still get each batch at once, since a certificate takes 81 ms to verify. The followers get one delta of about 700 B with the offer. Streaming no batch after the window took a warm cycle of 1,000 devices from 7.8 to 6.8 s.

**The margin** for a further reading from the window's last moment made all shards close at about 1.1 s, so their batches collided. The region now keeps that margin, and is never done before it ends.
A shard keeps it only if one of its devices has shown that it may read again.

## Why the first cycle was slow

| cause | evidence | rule |
| --- | --- | --- |
| The storing site's poll was lost. | It left at the cycle's start, through a relay that had just turned corrupt. The next relay had found that out, and dropped it. | The poll leaves 4 s later, and the neighbors' tests take place in the first 1.6 s, not 4.7 s. A collecting leader also polls by its own clock from the start. |
| A corrupt leader kept its shard's records until -10 s or later. | A device is unreachable only once all its links are known to have failed, and each neighbor knew only its own. Records circled among those neighbors for 8 s. | A neighbor that gets a wrong answer from a member tests that member's other links at once. The successor polls the shard when it takes over. |
| Repeated polls multiplied the load. | Each answer was a new record, which replaced its original in the queues and closed a further batch. | The device sends the same record again, and the leader ignores a copy. |
| A wrong reference cost a fetch of each batch. | A successor predicted it from batches that it had not signed. | Without the storing site's poll, a batch has no reference. |
| Some devices were 20 hops from their leader. | A corrupt device was the only link between two parts of a shard. | None. Those records now leave in time, since the detour is known by -17 s. |

What remains is size. A first cycle's delta has 1.7 kB and its summary 800 to 1,200 B, and they take 2 to 3 s and 2 to 5 s, against 1.1 and 1.5 s in a warm cycle. A batch takes 7 to 8 B for each record, which is near the readings' entropy.
The longer wait until the first cycle is bound stays: a shard without any input changes the result, so closing without it always costs a second round.

## 10,000 devices

One run (seed 1) of the first cycle had its proposal at 25 s, and settled at 78 s, against 119 s before the changes to the whole round. The busiest device sent 640 kB.
The guess left at 19 s, after the summaries had stopped waiting for it at 12 s, so the round needed its phases. One shard closed its last batch at 23 s. Neither cause is fixed.

## Other media

Each figure is from one run of 4,000 devices (seed 1).

| medium | first cycle | warm cycle | busiest device in the first cycle |
| --- | --- | --- | --- |
| `ideal` | 7.3 | 4.2 | 130 kB |
| `hopping` | 16.0 | 10.5 | 126 kB |
| `slow` | 17.1 | 11.2 | 152 kB |

In `rain`, links of 1,000 devices lose 35% of their frames in a moving area, and every device stalls. The changes gain nothing certain there.
Over two cycles each of seeds 1 to 3, the share of devices on time rose from 86% to 92%, but the cycles with all on time fell from four to three.
Seed 1 is worse: its proposals moved from 9 s to 20 and 13 s. Records of one or two shards arrive after the cutoff, and need a second round. Why they are that late was not traced.

## Streaming sensors

In `streaming`, 1,000 devices each submit every 10 to 60 s, and every client waits. No device was ever on time, since batches and rounds ran all through the cycle and into the next window. Seeds 1 to 4, two cycles each:

| change | cycles on time | note |
| --- | --- | --- |
| before | 0 of 3 (seed 1) | proposals at 50 to 120 s |
| A stream of readings waits at the collecting leader. | 2 of 6 (seeds 1 to 3) | Waiting clients still closed batches. |
| A stream of waiting clients too, with three flushes between two windows. An idle device answers the reminder at once. | 2 of 8 | The rounds of the last flush ran into the next window. |
| One flush. A reading from after the window waits at its device for the outcome. | 7 of 8 | |

The price is that a waiting client among hundreds gets its round after up to half a period, and not after about 30 s. If all sensors stop at once, a shard's records leave up to 7.5 s later than they would have. That case was not measured.
A flush still takes about three rounds, and the busiest device sends over 1 MB a cycle.

On seeds 4 to 6, only 78% were then on time. A count of the messages in each 4 s showed 20 records a second during the scheduled round, although new readings wait for its outcome. One device's events explained it: its record left 5 ms before its input was stored.
The client was already waiting while the input was still being written, so the submitter sent the previous input's record again, and drew a receipt. It now waits for the write.

In the same run a region closed at 29 s. Its collecting leader had ended the poll, and the storing leader still waited for that shard. By reading, a provisional record that follows a final one causes that, since its successor was held as part of the stream. That successor now closes a batch at once, and that cycle took 23 s instead of 59 s.

With both rules, 95.5% of those nine cycles' answers are on time. The late ones are of seed 6, where batches took 7 s for 18 hops, and the next round began during the release. The busiest device still sends 1 MB.

## What failed

- **Link parameters.** Eleven variants on 1,000 devices, judged by the delays of 100,000 hops: shorter or no pauses, shorter timeouts, earlier or later acknowledgments, a longer listening pause, two frames in flight, frames of 600 B. None lowered the mean by more than 4%, and frames of 600 B raised it by 8%.
- **Larger fragments,** so that a first cycle's summary is one frame: 20.1, 17.5, 15.5 and 18.9 s, against row 4.
- **No reminder in the window:** the first cycle of 1,000 devices settled in 25.4 s instead of 20.0 s, since records that a corrupt relay had lost were missed only after the window.
- **Turns for the spare members' tables, without a pause in the window.** The turns after the start-up round ran into the first window, and moved its proposal from about 17 s to between 22 and 32 s. Those members now also wait during the window and its round.
- **A first cycle's forecast from the early batches.** It gave 14.4 and 13.6 s against 17.3 and 14.2 s (seeds 1 and 62), but 32 s against 25 s on 10,000 devices. Three runs decide nothing, so a region still waits for nearly all readings.
- **Critical priority for records, the quota's flood in the background, and a wider spread of the early batches** were within the noise.

## Not built

Eager votes on a summary would save about 0.2 s, and a delta that goes straight to the second site's signers up to 0.5 s in a first cycle. Both need the signers to know who leads.
The quota's flood is over by -13 s, so sending it only to the root would not shorten a warm cycle.
