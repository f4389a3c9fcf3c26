# The layout of the round

## Problem

On a real Wi-SUN radio (7 MAC retries, 100 B of overhead a frame), the worst cycle of `valley` took 111 to 221 s at 4,000 devices. The promise is 30 s.
One flood of 56 B along a tree takes 4.5 s. An oracle that prevents all collisions only halved the time ([link-limits](link-limits.md)), so the layout was the limit.

A trace of release 0.4.0 on `hopping` without MAC retries showed where 60.6 s went:

| step | s |
| --- | --- |
| 250 records reach one leader, which copies them to its signers, and the batch closes | 14.8 |
| the batch goes to a site near the root, and the summary to the root | 8.3 |
| two phases, each across the center and back | 19.7 |
| the result returns to the collecting site, and the outcome reaches the last device | 17.8 |

Protocol repetitions were 1% of the bytes, so better timeouts could not help. Copies for signers were the largest payload, and link retransmissions 44% of the busiest devices' bytes.

## Method

[The round model](../../experiments/round_model/README.md) sends one round's messages over the product's links. Figures are means of 9 or 18 rounds of `valley`, seeds 61 to 63, with `cortex_a`.
Tuning used seeds 1 to 3. Differences below 1 s are noise. The model's cell is the product's shard.

## Eight steps, on the links of release 0.4.0

Wi-SUN, 4,000 devices. Each step includes the earlier ones.

| step | layout | s | busiest device, kB |
| --- | --- | --- | --- |
| the flat round | `FLAT` | 94.0 | 421 |
| 1. cells of 62, eight to a computing site | `CELLS` | 59.2 | 226 |
| 2. operands go to just enough signers | `TRANSPORT` | 42.5 | 222 |
| 3. bit-packed values, short headers | `LEAN` | 38.8 | 184 |
| 4. a guess of the mean and the price saves a phase | `phases=2` | 33.6 | 174 |
| 5. BLS certificates | `signatures=bls` | 26.3 | 127 |
| 6. signers on the path, sites near their data | `ON_PATH` | 23.4 | 117 |
| 7. one phase | `phases=1` | 20.8 | 113 |
| 8. merged votes, a forecast | `vote_merging=1,FORECAST` | 19.1 | 115 |

## Each ingredient's own gain

`hopping` without MAC retries. The fastest layout (`FASTEST`) takes 15.0 s; it has Schnorr multi-signatures and merged MACs in place of signed records.

| the fastest layout, with | s |
| --- | --- |
| three phases; two | 28.2; 21.8 |
| plain signatures; half-aggregated ones; BLS | 21.5; 18.1; 18.0 |
| no bit-packing | 18.4 |
| a result that waits for the decision | 17.6 |
| signed records, in cells of 125; of 62 | 17.0; 15.6 |
| no forecast | 16.8 |
| computing sites beside the root | 16.8 |
| signers in a star | 15.9 |
| 16 unmerged votes; an eager copy to the second site; no route spreading | 15.1 to 15.5 |

## Where the table lives

The model keeps a table for each cell. That changes the proposal, the log migration, the epochs, the archive and the ledger, which all name one table for each region.
The other option keeps the region as the unit of all stored data, and adds shards that only verify records. The region's site then certifies the outcomes too.
On the present links, whose hidden-terminal backoff makes step 7 take 23.0 s:

| option | s | range |
| --- | --- | --- |
| each cell's site certifies its outcome | 23.0 | 21.4 to 25.8 |
| the region's site certifies all | 24.8 | 23.1 to 26.2 |
| the same, and a short decision is flooded after the outcomes | 21.8 | 21.2 to 22.8 |
| the same, with merged votes, a forecast and an eager second site | 21.2 | 19.9 to 24.1 |

We chose shards. They cost at most 1.8 s, and leave every stored format and every recovery rule as it was.

Sizes for that last layout:

| devices in a shard and a region | 1,000 devices | 4,000 | 10,000 (seed 61) |
| --- | --- | --- | --- |
| 62, 250 | 15.7 | 20.8 | |
| 62, 500 | 16.7 | 21.2 | 28.0 |
| 31, 500 | | 23.2 | |
| 62, 1,000 (1,250 at 10,000) | 19.7 | 26.0 | 39.8 |
| 62, 500, and combining sites for 3,000 | | | 28.0 |

We expected 10,000 devices to need a level between the regions and the root. It only lowers the busiest device's bytes, from 156 to 126 kB.

## The product against the model

The steps were built side by side, so each entry measures its own step on the code of its time, and the gains do not add up.

| step | entry |
| --- | --- |
| 1, and the deltas of 3 | [shards](shards.md) |
| 2 and 6 | [calls-and-signers](calls-and-signers.md), [site-placement](site-placement.md) |
| the outcomes of 3 | [outcomes](outcomes.md) |
| 4, 7 and the forecast | [speculation](speculation.md) |
| 5 | [aggregated-certificates](aggregated-certificates.md) |
| not in the plan | [lazy-acknowledgments](lazy-acknowledgments.md), [hop-costs](hop-costs.md) |

Together they took `valley` at 4,000 devices (seeds 101 to 103) from 74 to 143 s down to 23 to 31 s in later cycles, and 30 to 43 s in [the first](first-cycle.md). The model gives 21 s.
It was wrong about two things. It has no device that turns corrupt while it holds a seat, so its chains of signers looked better than dense sites. And it assumed that the link was settled, while lazy acknowledgments gained as much as a step.

One seed (9201) of the other cases, before the wait for late shards, shows what the layout alone does not fix:

| case | worst cycle |
| --- | --- |
| `valley`, 4,000, on `ideal`; `hopping` without MAC retries; 50 kbit/s | 11.4; 34.4; 36.4 s |
| `valley`, 1,000, on `shared` | 45.3 s |
| Wi-SUN, 4,000: `steady`; `storm` | 47.3; 93.2 s |
| Wi-SUN, `valley`, 10,000 | 110.8 s |
| Wi-SUN, `field`, 4,000 | 23% on time |
| Jacobi: Wi-SUN, 1,000; `ideal`, 4,000 | 141; 48.9 s |

## What failed

- A decision that floods every link at once takes 15.8 s alone, against 4.5 s along a tree, and the round 28.5 s against 21.2 s.
- Smaller regions without shared computing sites overload the root: 27 s with 32 regions, and 38 s with 64.
- Merged MACs in place of signed records gain nothing over cells, and 0.1% of wrong MACs cost 6 s.
- Schnorr multi-signatures are 3 s faster than BLS. No well-kept library fits, and one reused nonce reveals a key.
- No gain: coefficients that travel ahead to the devices, MACs on outcomes, two routes for a summary, a compact council.
- A solve that avoids the root needs 13 to 14 hops of overlap between regions in `valley`, and 64 in `steady`.
- A guess from the previous table hit in 120 of 120 cycles, but in 0 of 40 after a moisture step of 0.02 on half of the mesh, or 6 with a forecast. So the path with further phases stays.
