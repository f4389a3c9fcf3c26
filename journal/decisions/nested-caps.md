# Nested caps in one sweep

## Problem

A district limits farms and canals as well as the total. One stage for each farm predicted 460 s, and does not pass a capped farm's water to the
others. The goal was a round at most 30% longer with 60 farms and 10 canals. At 4,000 devices, with about 16 regions merged directly at the root,
the cost model is 3 s for a further sweep and 1 s for each kB of a region's payload.

Each group has its own price, and a device pays the highest on its path to the root. So there are 71 roots to find, and farms do not follow
the radio zones: a region holds parts of several.

## Options

| option | further cost in the model | outcome |
| --- | --- | --- |
| the uncapped method, level by level | 6 s or more | not built |
| 3 rounded bytes a device in the census, then exact windows | 0.75 kB + 0.7 kB, and 71 windows flooded | not built: no fewer bytes than the last row, and a window can miss |
| a coarse sweep, then an exact one | 3 s, and about 1 kB in two parts | measured below, by setting `DROPPED_BIT_COUNT` to 43 |
| every breakpoint, rounded to 38 bits | 1.5 kB | shipped |

| one `valley` mesh, mean of three cycles | no caps | two sweeps | one sweep |
| --- | --- | --- | --- |
| default zone tree | 17.3 s, 11.8 kB | 23.7 s, 15.5 kB | 23.1 s, 13.4 kB |
| 16 children at the root | 20.7 s, 12.4 kB | 25.5 s, 16.2 kB | 24.0 s, 13.6 kB |

The goal holds on average when the root merges the regions directly (16% to 25% on three meshes, 36% in the worst cycle). It is missed with a level
between them (34% to 61%), which relays payloads of about 6 kB over many hops. The model was too kind: 1.6 kB cost 3 to 6 s, probably because all
16 payloads meet at the same few radios.

## Why one mechanism also covers large meshes

The root computes intervals that certainly contain the prices. Limiting each share to the values that its interval allows does not move the optimum. So a further
sweep solves the same problem with the same code, on only the breakpoints inside the intervals and at full precision. A zone that cannot fit its
breakpoints replaces runs of them by their mean weighted by slope. That is exact outside a run, and between the mean's hinge and the chord inside it.
All 40 runs at 16,000 devices took two sweeps. There is no proof of that count, only of the error bound.

A bound from the caps' residuals, as the uncapped method has, adds up the rounding of all devices. By estimate it needs 13 more bits for each breakpoint.

## Bits

`Valley`, 4,000 devices, caps from 10% to 110% of a group's flexible demand. The first row has 20 runs, and the others 6.

| bits of significand | bytes of a region | mean sweeps |
| --- | --- | --- |
| 38 (shipped) | 1,618 | 1.00 |
| 37 | 1,569 | 1.17 |
| 35 | 1,499 | 1.83 |
| 33 | 1,455 | 2.00 |
| 9 | 559 | 2.00 |

## A wrong guess

I expected the flood of up to 71 prices to dominate, and planned to deliver them by cell. On one mesh the round took 18.6 s without caps, 19.0 s with 70 unused
parameters, 25.1 s with caps that do not bind, so that one price is flooded, and 25.5 s with binding caps. The upward pass is nearly all of the cost, so the flood stayed.

## Naming infeasible minimums

Carrying the largest minimums in every sweep would add bytes to every feasible round. An infeasible round has no result to deliver, so it takes a
sweep of its own. Its query starts with a byte that no other query has, which leaves those unchanged. The message names the fewest devices without which the
minimums fit, since always listing five would put four innocent devices beside one typo.

## What remains

A farm that lies wholly in one region could be solved there, and its breakpoints below its own price dropped. By estimate that saves 15% of the bytes.

## All kinds of readings

`cargo run --release -p nexmoor-processors --example capped_sweeps` runs each row 20 times without a network. Bytes are the first phase's largest
payload of a sixteenth of the devices.

| readings | devices | phases | bytes | relative error bound |
| --- | --- | --- | --- | --- |
| Valley | 4000 | 1 | 1618 | 9e-9 |
| Wide | 4000 | 2 | 2630 | 8e-13 |
| Narrow | 4000 | 1 | 1363 | 4e-11 |
| Bimodal | 4000 | 1 | 1379 | 9e-9 |
| Ties | 4000 | 1 | 675 | 2e-11 |
| Outliers | 4000 | 2 | 1626 | 6e-14 |
| Valley | 16000 | 2 | 5472 | 3e-12 |
| Wide | 16000 | 2 | 9555 | 8e-13 |

With the round protocol of release 0.1.0, 70 caps made a round 34% to 61% longer.
