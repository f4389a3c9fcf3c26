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

## The summary's route

The root's probe of a computing site is answered along its own path, so that site first used its own route to the root for the summary. It found a corrupt first proposer, or a failed signer, only then.
The site's leader now probes the root's first signers 14 s before the window's end. That is not in the figures above.

## What failed, and wrong guesses

- **Passing the records on as soon as one is overdue.** In a jammed shard that is after 1 s, with a third of the records still queued, and the extra certificate lengthened the jam: one region of `valley` (1,000 devices, seed 61002) closed at 9.9 s instead of 5.9 s. The batch now waits for a pause in the arrivals.
- **That the signed records, which a collecting leader sends to two signers, delay the batches.** In four traced seeds, a batch's hop at a collecting leader took 0.15 to 0.35 s, and any other hop 0.16 to 0.34 s. So shorter chunks, with half-aggregated signatures, were not built.
- **That the limits on batches between polls had cost the 7 points of [repair traffic](repair-traffic.md).** Those limits do not apply while a poll is open, and no traced binding round waited for one. What caused that loss is not established.
