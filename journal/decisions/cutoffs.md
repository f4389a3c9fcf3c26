# How long does a region wait for a late shard?

[Failure detection](../../docs/internals/failures.md#cutoffs) describes the result. Times are seconds after the window's end. Unless stated, figures are for `mixed` with 1,000 devices on Wi-SUN, seeds 61001 to 61012.

## Problem

At cc3574b1, 75.7% of the answers were on time. Under faults the way down takes 10 to 18 s, so the proposal is needed by about 14 s, and a region's batch by 8 s.
A log of each level's closing times showed that the root seldom waited for a notice in the cycles that were just late. It waited for a region, and that region for one or two shards:

| seed, cycle | the later region closed at | proposal | why it waited |
| --- | --- | --- | --- |
| 61004, 0 | 28.6 | 31.7 | In a first cycle, a shard that had sent one batch got half a round timeout. |
| 61003, 0 | 22.8 | 33.4 | A shard's site was dead. Three further batches then replaced each other at the second site. |
| 61005, 1 | 19.7 | 23.3 | Half of the shards arrived after 9 s, and the others got as long again. |
| 61010, 2 | 11.7 | 21.6 | A further batch for one record replaced the first before that was summarized. |

The old rule had five cases, all relative to the median shard. So the more congested a region was, the longer it waited. None asked how many devices the wait was for, which was often one.

## The rule

Waiting delays every device of the mesh, and closing delays only the unheard ones. So a region waits for a fixed time, plus the unheard share of its devices times `deadline`.
The fixed time is 8 s, or 5 s if over 10 of the region's devices are absent: the rest of the round is slower then, and a second round follows anyway.
A slow radio needs no rule of its own, since most of its shards are late, and the share is large.

Three rules follow from it:

- A collecting leader passes its records on with the first repetition of its poll, and not with the second. The region then lacks only the silent devices, and not the half of the shard that came after the early batch.
- A further batch that cannot reach the root before a timely proposal closes only on request. The root asks for it only without a quorum, or when the round is late anyway.
- A batch that closes at the cutoff may have a long delta, so each overdue shard batch can cause a preview.

The same change fixed [the effects of a batch without a round](../bugs/rounds/leftover_batch_delays_the_next_poll.md), and a boot closes no shard batch during the poll.

## Results

| | on time | by seed |
| --- | --- | --- |
| cc3574b1 | 75.7% | 100, 86, 53, 30, 27, 100, 97, 100, 89, 62, 74, 77 |
| with these rules | 83.6% | 100, 92, 68, 53, 45, 88, 97, 100, 99, 98, 74, 80 |

A seed takes 4 minutes, so the rules were not scored one by one. The cutoff alone moved the first cycle's proposal from 31.7 to 18.0 s in seed 61004, and from 21.4 to 14.8 s in 61005.

## A degraded mesh

With those rules, a region under lasting faults still closed at 6 to 10 s, and the root then waited until 11.4 s for batches that their leaders were holding back. A late last batch has the readings of 8 s, so closing without it cost about 1% of the mesh for each such shard.

If the latest round lists over 10 devices and over 1% as absent:

- each shard closes a further batch 3 to 4 s before the window's end, so its last batch holds no reading that an answer on time requires;
- a region's fixed time is 3.5 s;
- a binding round with a quorum waits for no notice, also when it is late. Restarting devices renew them without end: in seed 61005 the root held every summary at 45 s, and proposed at 79 s.

With [the fix of the repeated polls](../bugs/rounds/returning_link_repeats_every_shard_batch.md), and other changes to routes and outcomes, the same seeds gave 85.0%: 100, 92, 70, 52, 53, 88, 100, 100, 100, 100, 84 and 73.
**That is within the noise of 83.6%.** The evidence is the mechanism: in seed 61005, cycle 1, the later region closed at 7.7 s, against 19.7 s at first. The cost is visible too: in seed 61002, four cycles that had time to spare lost 1 to 2% of their devices, whose records needed a repeated poll.

The scored build had the short time wherever over 10 devices of the region were absent. The product has it only after a degraded round, and otherwise 5 s. It also repeats no poll of a timely round that has heard a quorum. Neither difference was scored.

## Healthy meshes

The risk of a fixed cutoff is a second round, since a mesh has settled only with every last reading. On `valley` with 1,000 devices, seeds 61001 to 61012, none of 24 cycles needed one. The proposal came at 7.0 to 12.0 s in the first cycle, and at 5.1 to 8.6 s in the second.

At 4,000 devices, seed 61001 settled in 26.0 and 19.7 s, against 34.5 and 21.5 s, and seed 61004 in 35.1 and 26.5 s, against 34.4 and 26.7 s. Each cycle took one round. Other changes lie in between too.

Two costs were seen, each in single runs:

- When the agents start 10 s before the first window, some first records of 4,000 devices arrive 1 to 3 s after the cutoff, and need a second round.
- In `storm` with 1,000 devices, seed 61001, one cycle was bound with 264 devices absent, and settled after three rounds in 94 s instead of 60 s. That was not traced.

## The summary's route

The root's probe of a computing site is answered along its own path, so that site first used its own route to the root for the summary. It found a corrupt first proposer, or a failed signer, only then.
The site's leader now probes the root's first signers 14 s before the window's end. The 83.6% were measured without that, and its own gain was not isolated.

## What failed, and wrong guesses

- **Passing the records on as soon as one is overdue.** In a jammed shard that is after 1 s, with a third of the records still queued, and the extra certificate lengthened the jam: one region of `valley` (1,000 devices, seed 61002) closed at 9.9 s instead of 5.9 s. The batch now waits for a pause in the arrivals.
- **That the signed records, which a collecting leader sends to two signers, delay the batches.** In four traced seeds, a batch's hop at a collecting leader took 0.15 to 0.35 s, and any other hop 0.16 to 0.34 s. So shorter chunks, with half-aggregated signatures, were not built.
- **That the limits on batches between polls had cost the 7 points of [repair traffic](repair-traffic.md).** Those limits do not apply while a poll is open, and no traced binding round waited for one. What caused that loss is not established.

## What stands in the way

- **Congestion.** In the worst cycles of seeds 61004 and 61005, each step is slow: a certificate within one site takes 3 to 10 s, and a batch 7 to 20 s. The unheard share is then large, so the region waits for its quorum, as it must. The busiest relays carry link reports, outcome parts, shard batches and confirmations, and none has over a quarter.
- **The way down.** In seed 61012, two cycles had their proposal at 13 and 16 s, and their median answer at 35 s.
- **The loss of a storing site in mid-round.** In seed 61011, cycle 2, a farm with the first storing site and the proposer lost power 6 s after the window. No other site polled that region for 70 s. That was not traced further.
- **The first cycle of 4,000 devices.** Eight summaries of 600 to 950 bytes each go to four root members, and took up to 9 s in seed 61004, against 3 s in the second cycle. One relay passed 13 kB in those seconds.
- **A warm cycle** has no long wait left. At 4,000 devices the last records take 1 s, the shard's certificate 0.5 s, its batch 2.4 s, the region's certificate 0.5 s, its delta 1.3 s, the summary's certificate 0.4 s and the summary 2.7 s.

Not built:

- Votes on a summary without a request would save about 0.3 s.
- A collecting leader has its records certified anew for a second poll of the same round, which costs 12 kB at that leader. It could send the certified batches again.
- Batches between two polls still close for each boot, up to their budget. Holding them during the binding round would delay the next round by about 8 s, for an estimated tenth of the bytes at the busiest relay.
