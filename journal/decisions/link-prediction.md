# Link: queueing in timeouts and in the prediction

## Problem

On a colliding medium the links were stable, and the protocol still never settled, even with 60 devices. The busiest device moves about 3 kB/s
([link-congestion.md](link-congestion.md)), and a region's records, their copies and their receipts all pass it. Timeouts assumed an idle path, so
devices repeated what was only queued.

## Timeouts

Seconds until the slowest device settles in each of two cycles of `valley` on `hopping`:

| timeouts | 60 devices | 300 devices |
| --- | --- | --- |
| twice the idle hop time | 70, incomplete; never | never |
| plus 3 s | 17; 19 | never |
| plus 6 s | 18; 18 | 280; never |
| four times the hop time, plus 6 s | 17; 17 | never; never |
| plus 12 s, with write batches twice as long | 19; 17 | 124; 67 |

The wait depends on the region's size and not on the path's length, so it is an added term: the time in which a relay moves 400 bytes for each device of a
region. At 1,000 devices, the worst cycles of two seeds took 152 and 121 s with 300 bytes, 65 and 164 s with 400, and 127 and 196 s with 500. The price is that
each corrupt relay or leader costs a timeout of half a minute, mostly in the first cycle. Regions of 150 devices were no faster.

| worst of three cycles, seeds 71 to 75 | seconds | target |
| --- | --- | --- |
| `hopping`, 1,000 devices | 155, 65, 62, 113, 164 | 25 |
| `hopping`, 4,000 devices | 199, never, 229, one cycle missed, 264 | 45 |
| `shared`, 1,000 devices | 243, 254, 99, 170, one cycle missed | 60 |
| `shared`, 4,000 devices, seed 71 | never | 150 |
| `hopping` with 7 MAC retries and 90 bytes of overhead, 4,000 devices, seed 71 | 276 | 280 |

The busiest of 1,000 devices sends 270 to 580 kB on `hopping`, and a round ends no sooner than those bytes do. The targets need fewer bytes there, not other timeouts.

This is a fixed allowance, and a mesh whose busiest relay serves several regions can still exceed it. A timeout that follows the measured backlog was not built.

## MAC retries

With MAC retries, records waited longer than their timeout, and their repetitions saturated the collecting leader. So the hop time and the queueing term are doubled on `hopping`
and quadrupled on `shared` if `mac_retry_count` is above 0. Failover is slower by the same factor. Median seconds until the first cycle of `valley` settles, with 7 retries and 90 bytes of overhead
(in parentheses, the seeds above 60 s):

| timeouts | `hopping`, 60 devices | `hopping`, 200 devices | `shared`, 60 devices |
| --- | --- | --- | --- |
| as without retries | 77 (15 of 24) | 288 (12 of 12) | never |
| only records and their receipts slower | 47 (6 of 24) | | |
| only the hop time doubled | 18 (2 of 48) | 50 (3 of 12) | |
| both doubled | 18 (0 of 48) | 42 (1 of 12) | never (11 of 12) |
| both quadrupled | | | 53 (9 of 24) |

A mesh that was not saturated can be slower: with 3 retries and the default overhead, 1,000 devices on `hopping` take 52 s instead of 45 s (6 seeds).

## Prediction

The planner takes the committee placement's load model. A round is the hops of the slowest region, plus the time by which the busiest device's
load outlasts the input window. The utilization of 0.17 on `hopping` comes from the `Bulk` workload. On `shared`, that workload gives 0.13, but in a round the
neighbors are busy too, so it is 0.105.

| seed, 1,000 devices, `hopping` | 71 | 72 | 73 | 74 | 75 |
| --- | --- | --- | --- | --- | --- |
| predicted, s | 56 | 75 | 54 | 60 | 51 |
| simulated second cycle, with an allowance of 300 bytes, s | 57 | 70 | 47 | 53 | 72 |

The factors for `ideal` and `shared` were fitted to these seeds and not checked on others. The model leaves out failures, so first cycles took up to 2.3 times the prediction.

## With collecting and computing sites

The figures above are the replicated protocol's. The load now includes each region's paths to its computing sites and the root, which make the root the busiest device from about 16 regions on.
The constants were fitted to `valley`, seeds 1 to 3, 11 and 12. Predicted / the median of three simulated cycles, on seeds 21 and 22:

| medium, devices | round, s | median device, kB | busiest device, kB |
| --- | --- | --- | --- |
| `ideal`, 200 | 8.1 / 6.9; 8.3 / 7.5 | 6.5 / 6.2; 6.0 / 5.8 | 141 / 135; 132 / 105 |
| `ideal`, 1,000 | 13.7 / 13.3; 15.0 / 14.6 | 6.2 / 6.7; 6.5 / 6.9 | 153 / 180; 152 / 126 |
| `ideal`, 4,000 | 23.7 / 25.0; 23.0 / 19.3 | 6.5 / 7.1; 7.1 / 7.0 | 305 / 269; 332 / 233 |
| `hopping`, 200 | 28 / 21; 26 / 19 | 7.4 / 6.0; 6.9 / 5.3 | 161 / 202; 150 / 129 |
| `hopping`, 1,000 | 43 / 53; 46 / 49 | 7.1 / 8.2; 7.4 / 6.5 | 174 / 344; 173 / 185 |
| `hopping`, 4,000 | 99 / 211; 104 / 68 | 7.4 / 11.0; 8.1 / 6.3 | 348 / 973; 379 / 229 |

A first cycle sends up to three times the median bytes. On `hopping`, meshes with equal predictions differ threefold, so no factor fits them all.

## Under MAC retries

With one frame in flight, the model overestimated the profile `wisun` by up to 75% from 120 devices on. Three forms were fitted to 30 meshes of 12 to 1,000 devices (`calm`, seeds 1 to 5):

| model | predicted / simulated |
| --- | --- |
| the transit time alone | 0.62 to 1.36 |
| with a share of the busiest device's whole relay time | 0.71 to 1.22 |
| **with a third of its backlog beyond the input window** | 0.74 to 1.19 |

On 18 meshes of the seeds 21 to 23, the chosen form gives 0.86 to 1.32, and 16 are within a quarter. The median device's bytes are underestimated by up to 58% in the smallest meshes. It was not checked at 4,000 devices.

## With shards

The former model predicted about 100 s for 4,000 devices on `wisun`, which now take 25 to 30 s, because it sent a region's records to one leader.
It now follows the longest way from a device through its collecting site and two storing sites to the root, and the longest way back, plus 50 hops for the votes.

| medium | a hop, relative to its route cost | transmissions for each delivered frame |
| --- | --- | --- |
| `ideal` | 1.2 | 2.5 |
| `hopping` | 2.8 | 2.3 |
| `hopping` with MAC retries | 2.35 | 4.1 |
| `shared` | 3.0 | 2.7 |

These were fitted to 36 meshes of `calm`: 20 to 4,000 devices on each medium, seeds 1 and 2. Predicted / simulated is 0.79 to 1.36 on those, and 35 are within a quarter. No other seed or bit rate was checked.
The round has since become faster on Wi-SUN, and the factor with MAC retries is now 2.1. For `valley`, it predicts about 24 s at 4,000 devices and 16 s at 1,000. Their median cycles take 22 and 15 s, and their first ones 28 and 18 s. The other factors were not fitted again.
The direct solver's own estimate still assumes phases, so only 0.6 of it serves as a lower limit.
