# What a hop costs in the sharded round

## Problem

With shards and speculation, `valley` on Wi-SUN settled 1,000 devices in about 20 s, but a first cycle took 60 to 125 s on some seeds, with 600 to 900 kB at one device. The traces showed votes that took over a second for one hop, and routes of 9 to 14 hops between neighbors.

The link was not the limit. In the round model, the same links bring eight summaries of 2 kB to the root in 8 s, where the product took 50 s for eight of 2.4 kB.

## False poor links

Counters in the failure detector showed 64 to 71 reports of a [poor link](poor-links.md) in three cycles of a mesh that has none. Links that failed by mistake numbered 0 to 7.
A link was poor after four slow round trips in a row. Since [lazy acknowledgments](lazy-acknowledgments.md), several frames wait in the MAC's queue, so one burst yields four. Each report then sent traffic on a detour of up to 48 hops, through the same busy area.

Under MAC retries, the samples of 10 s now count as one. Between the first two experiments below, poor links were switched off, routes began to avoid busy members, and other parts of the round changed too. The mean first cycle fell from 34.8 to 25.9 s, and the standard error of a warm cycle's effect from 4% to 1.4%. The share of the poor links alone was not measured.

## Method

One run varies by about 10%, and a first cycle by 30% or more, so comparing variants one at a time told nothing: twelve variants on four seeds all lay within noise, apart from two bad ones.
Each experiment below instead draws a random subset of its changes for each run, runs the complement too, and regresses the logarithm of the result on the changes and the seed. All runs are `valley` with 1,000 devices on Wi-SUN, on seeds up to 8.

| change | warm cycle | first cycle | busiest device | kept |
| --- | --- | --- | --- | --- |
| *72 runs; standard error* | 4% | 8% | 4% | |
| paths avoid busy committee members | -7% | -8% | -11% | yes |
| acknowledgments after 160 ms | -6% | +8% | +3% | |
| ballots and outcomes always critical | +5% | +2% | -1% | |
| fragments of 250 bytes | +4% | +6% | +3% | |
| shorter pauses after a collision | +6% | +14% | +6% | |
| a smaller margin in the link's timeout | +8% | +4% | +11% | |
| a second copy of each vote after 250 ms | +7% | +1% | +3% | |
| *72 runs; standard error* | 1.4% | 5% | 1.7% | |
| multicast trees avoid busy members too | -2% | -2% | -3% | yes |
| confirmations wait 2 s after the window | -1% | -16% | +3% | yes |
| a queue counts as congestion after 2 s, not 8 s | +1% | -8% | +2% | yes |
| a link waits for each acknowledgment after two timeouts | +2% | +5% | +2% | |
| three frames in flight on a link | +4% | +5% | -1% | |
| twice the hedge delay | 0% | -8% | +2% | |
| planned timeouts in place of [measured ones](calls-and-signers.md#calls) | +1% | +2% | +2% | |
| *48 runs; standard error* | 3% | 14% | 2.5% | |
| a device listens after each frame for a quarter of its time | -7% | -15% | -1% | yes |
| a short timeout for small critical frames | +9% | +32% | +17% | |
| acknowledgments after 120 ms for those | +3% | -4% | +2% | |
| twice the hedge delay | +3% | +20% | -3% | |
| no lower classes in a critical frame | +4% | +9% | +5% | |
| fragments of 1,100 bytes | +2% | +10% | +1% | |

With this many comparisons, an effect of two standard errors can be chance. That applies to the earlier congestion and to the listening pause. The former also helped the two masts, and the latter had the same sign in both earlier trials.

The two bad variants of the first attempt: without coalescing of urgent data, warm cycles took 53 s instead of 21 s, and with frames of at most 600 bytes, 25 s.

## What it taught

Every change that retransmits sooner or sends a spare copy lost, although the traces suggest just that: a lost vote costs 0.7 to 1.5 s. A frame is lost where the receiver is already jammed, and the extra frames prolong the jam.
The number of frames at a busy device decides, far more than their size. So the 84 bytes of a request's signature and digest stayed: they are a fifth of a small frame's airtime with its overhead, and removing them would cost the check by which a relay that alters requests is found. That estimate was not measured.

## Slow radios

With frames of 63 bytes, the congested window of one frame moves only a few hundred bytes a second, so the queue that had caused the congestion never drained. Sixty devices on such a shared channel settled within 60 s on 5 of 12 radio streams. With a window of a quarter of a round trip, 12 of 12 do.

Behind a receiver with more than six senders, an acknowledgment now shrinks the range of the next pause by a tenth, not by 30%. Two masts then take 24.8 s instead of 28.9 s on average, and 3 of 32 cycles instead of 7 exceed 30 s. Asking only the first signers there gained nothing clear.

A changed configuration was a third of a small mesh's bytes in its cycle, since it crossed most links twice. A device now skips the neighbors of the sender, and a copy from a neighbor cancels the one for it.

## Still metastable

`nexmoor search --metastable --max-nodes 150 --seeds 2040..2080` fails 2 of 40 seeds, 2046 and 2066. Both are a gradual rejoin of an uneven mesh on one `shared` channel, and bind no cycle.
In the last cycle of seed 2066, probes and confirmations are a third of the message bytes, and link reports a fifth. So the next rules to try are a bound on the probes of a congested mesh, and on the reports of links that fail under load.
Counting the round trips of 10 s as one on that medium too changed nothing, so its reports are not of poor links.
