# Where a hop's time goes on Wi-SUN, and what a link can still gain

## Problem

The round's critical path has about 115 hops. Traces showed single hops of 0.5 to 1.3 s, items that took 7 to 14 s (K79), and relays that passed 0.7 kB/s on a radio of 18 kB/s.
The hope was a rule that doubles a busy relay's goodput or halves the tail. None was found. The rules that were kept gain 30% under a synthetic overload, and nothing measurable in a healthy round.

## Where the time goes

A temporary log recorded every frame's release and arrival, and the messages in it. These are the critical messages of a warm binding round of `valley` with 1,000 devices, seed 61003, before the changes.

| ms a hop | own queue and pacing | link repair | MAC, stalls and the link's delay | all: mean | median | 99% |
| --- | --- | --- | --- | --- | --- | --- |
| under 200 bytes | 45 | 9 | 71 | 125 | 70 | 500 |
| 200 bytes or more | 74 | 6 | 126 | 206 | 137 | 940 |

The link's delay is 30 ms of the third column, and stalls are about 9 ms (calculated). The processing between an arrival and the next queue was not measured. Of the critical frames 0.7% were lost, and 4% of the acknowledgments.
So in a healthy round the queue behind a multicast's other branches costs five to twelve times as much as all repairs.

In the late cycles of `mixed` (1,000 devices, seed 61005), a critical hop takes 240 ms on average, and 0.6% take over 3 s. Its timelines show one mechanism:

1. Two hidden senders use all eight attempts on each other, which is 400 ms for frames of 700 bytes.
2. Their receiver hears a busy channel, so it cannot acknowledge or forward.
3. The pacer assumes two attempts, so all three MAC queues grow to 1 to 3 s. A UDP socket does not show that.
4. The frames in those queues time out, and their repetitions join the queues.

**The airtime budget plays no part.** In that run and in `mixed` with 250 devices, seed 61004, no frame left with an exhausted budget.

## The limits

At 20% loss a frame needs 1.25 attempts to arrive, and holds the MAC for 1.56, since the MAC's acknowledgment is lost too. An attempt takes the airtime plus 9 ms.

| | calculated limit | before |
| --- | --- | --- |
| a hop of 90 bytes on an idle radio | 30 + 9 + 1.25 x 20 - 5 = 59 ms | 54 ms at the median, 71 ms on average |
| a sink of full frames | 1,180 bytes in 122 ms, or 9.7 kB/s | 1.8 kB/s from hidden senders |
| a relay of full frames, which is half duplex | 4.8 kB/s | 0.7 to 1 kB/s in a jam |
| 8 fragments of 450 bytes over about 20 hops | about 3.2 s | 4.4 s |

A chain is within 1.4 times its limit. A merge point is five times below its own, and that limit needs a schedule: without one, a collision costs five times as much as a success.

## Method

Whole runs vary too much to judge a link rule, so two faster measures were used.

- `measure_hop_costs` in `crates/nexmoor-testbed/tests/congestion` runs eight patterns on bare links of 120 devices.
- A **replay** sends the logged messages of those two runs over bare links. A message that a relay forwarded is sent when its cause arrives. It has no failed devices, and its protocol does not react.

Most variants were measured in random combinations, with a regression on the logarithm. `experiments/link_recovery/variants.patch` applies to cc3574b1 and has them all, as `NEXMOOR_EXPERIMENT=name=value,...`. It also has the log (`LINK_LOG=FILE`), which `prepare_replay.py` converts.

## What was kept

| rule | its own effect |
| --- | --- |
| After a timeout, one frame in flight with a prompt acknowledgment (`rts=1,small=9999`) | Overload of 14 messages a second: 12.1 to 8.6 s, and 14 false alarms to 4. Replay of the binding rounds: within noise. |
| No repeated acknowledgments under MAC retries (`rep=0`) | That overload: -8%, standard error 1.4%. |

| seconds, means of 8 meshes | chain | merge | fan-out | records | votes | crossing flows | 6 messages a second | 14 | false alarms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 4.39 | 3.66 | 4.58 | 2.99 | 0.98 | 9.5 | 1.46 | 12.1 | 14 |
| with both rules | 4.35 | 3.59 | 4.66 | 2.84 | 1.00 | 9.1 | 1.33 | 8.1 | 1 |

With both rules, `heat=150` and `win=4`, the warm cycles of `valley` with 1,000 devices took 15.7 s against 15.9 s on seeds 61001 to 61008, and the first cycles 20.1 against 19.5 s. A critical hop of that `mixed` run took 244 ms against 242 ms.
With both rules alone, `mixed` with 250 devices was 89.6% on time against 90.9% on seeds 61001 to 61006, which is less than one cycle. So they stay for the overload and its false alarms only.

## What failed

| variant | result |
| --- | --- |
| After a timeout, a probe instead of the data, and three frames in flight (`rts=1,win=3`) | The best under the synthetic overload: 7.5 s. But `valley`'s warm cycles took 17.0 s against 16.3 s (6 seeds), and `mixed` was 48.5% on time against 49.1% (4 late seeds). A real jam is mostly short frames, and each probe adds two. |
| A frame for another neighbor follows after 0.7 of the occupancy, and only a link's own frames keep their distance (`pace`, `gap`). A lone vote asks for no prompt acknowledgment (`lone=0`). | The best in the replay of `valley`: a critical hop of 139 ms against 153 ms, and 9% on whole chains. It was built and then dropped. With `share=0.9,ackd=2.5`, twelve whole runs took 0.5 s longer in a warm cycle, with a standard error of 0.5 s, where the replay promised a gain of over 1 s. A vote of four neighbors takes 4% to 13% longer, probably since the first vote meets the last request. |
| The receiver answers such probes one at a time (`cts`) | +0.5% |
| The sender names the time of the acknowledgment, after its own backlog (`hold`) | +2% to +4% |
| A relay with a backlog withholds its acknowledgments (`bp`) | +4% |
| The pacer waits for received frames, or after a long round trip (`rx`, `exc`, `slow`) | +2% to +5% |
| A gap between a link's frames that grows with its recent timeouts (`heat`) | -3% in two replays, and +3% in a third |
| Shorter timeouts or pauses (`share`, `defer`, `mad`, `pause`) | Each adds 2% to 7% to a hop of `valley`, and 5% to 25% in `mixed`. |
| Longer ones, or later acknowledgments (`ackd`) | Up to 4% fewer bytes. Critical hops gain up to 4%, and urgent ones lose up to 14%. |
| An acknowledgment at once after a gap (`gapack`), lower classes that yield to critical ones (`yield`), faster pacing of acknowledgments (`pacea`) | nothing |

Two guesses were wrong:

- **That a benchmark of long frames stands for a jam.** It chose the probes, which gain nothing in whole runs.
- **That the mean hop decides a round.** A round waits for the slowest of many branches at each step, so a shorter queue seems to gain no more than its further collisions cost.

## What stands in the way

An oracle that delivers acknowledgments without airtime shortens the chain by 20%, the fan-out by 22% and a moderate load by 30%. Acknowledgments are 45% of all frames, and the MAC gives each eight attempts.
Without them a link would need the MAC's own verdict on each frame, which a UDP socket does not give. The rest of the tail is collisions of data, which only fewer frames at the busiest relays reduce.
