# Regions: later sweeps stay near the root

> Describes deleted code: the first protocol. Successor: [one-log.md](one-log.md), which keeps the regions.

## Problem

With routed sweeps, `valley` at 4,000 devices took 28.6 s with `direct`, against a flood limit of 3.2 s. A trace of the
critical path showed three equal sweeps of 8 to 9 s: about 45 hops up at 85 ms, 0.8 s of voting in five sites, and 3.5 s
of flood. A routed hop was already near its floor (66 ms, plus the stalls that the slowest of hundreds of paths always
meets), so only fewer hops could help. Sweeps 2 and 3 went out to the cells only because the inputs lay there.

## Options

| option | result |
| --- | --- |
| Larger cells | Every record is copied to five witnesses through one hub. At 60 records that is 2.4 s of airtime, as much as it saves (estimate). |
| Route raw signed records to a site near the root | 37 kB for each region, 10 s of airtime at its hub (estimate). |
| Solve for two right-hand sides while the price is still unknown | Saves a sweep, but the solver would act on an unsettled allocation. Rejected. |
| **Gather certified, compact copies of the inputs (rosters) at the sites of zones of about 250 devices** | Chosen. |

A region's witnesses compute the aggregates of everything beneath them, bit for bit as the cells would. The cells remain as
the fallback after a timeout, so regions add no failure mode and nothing new to trust.

## Rosters: pushed separately, then inside the census

The first version sent each roster (650 B, with its own certificate) beside the census, off the critical path. It gave 19.6 s
at 4,000 devices, but 21 rosters to five witnesses are 68 kB at one hub. At 1,000 devices they were still arriving after the
census had finished, and after a storm the lost ones had to be fetched, which amplified to 25 kB a device and a 46 s tail.

The second version puts rosters inside the census aggregates and leaves the surveys out beneath a region. Readings are
mostly short decimals, so a lossless decimal varint takes about 10 B a device, not 32. It removed a push, a fetch and a store.

| `direct`, seed 1 | separate | inside the census |
| --- | --- | --- |
| `valley` 4,000: time; busiest device | 19.6 s; 171 kB | 19.9 s; 126 kB |
| `storm` 1,000, cycle without faults | 12.0 s; 139 kB | 11.2 s; 80 kB |

The third version packs each field as a column: its minimum, then each offset in as few bits as the largest needs. The aggregate of about 60 devices
fell from about 900 to 700 B. I estimated 0.4 s; over 20 seeds at 4,000 devices the round went from 21.2 to 20.0 s, because fewer aggregates need two frames
and the queues near the center are shorter. (Part of that is two slow outliers that happened not to recur.)

Inputs with full 53-bit mantissas take about 7 B a field and make the census slower; `region_size` trades that off.

## Where the region's site goes

Each hop between a region's site and the root's is travelled four more times. Each hop closer in makes the large roster
aggregates and the details travel further. `valley` at 4,000, `direct`, first cycle, mean of seeds 1 to 3:

| site within this share of the radius | mean | allocation | groundwater | median; busiest |
| --- | --- | --- | --- | --- |
| no regions | 11.0 s | 17.5 s | 27.4 s | 19.2; 150 kB |
| anywhere | 11.2 s | 14.4 s | 20.7 s | 15.5; 131 kB |
| 0.4 | 11.4 s | 14.3 s | 20.8 s | 15.3; 129 kB |
| 0.25 | 11.5 s | 13.5 s | 20.0 s | 15.7; 136 kB |
| 0.12 | 12.7 s | 14.3 s | 21.9 s | 16.4; 187 kB |

I expected 3 s from pulling the sites in, and got under 1 s, less than the spread between seeds: what the allocation gains,
the details lose on their longer way out. The planner used 0.3, until [load and detour risk](sites.md#load-and-detour-risk) entered its model.

## What is left

The census takes about 7 s to reach the root, and the last root and the cell results ([way-down.md](way-down.md)) about 6 s to reach the edge. Both are bound by
store-and-forward airtime: 100 B more in a flooded root cost about 0.5 s. A certificate is 200 B of a 273 B root, so aggregate
signatures are the next step. Half-aggregation of Ed25519 would save 64 B, but no well-kept library offers it.
