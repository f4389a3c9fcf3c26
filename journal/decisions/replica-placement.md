# Where the replicas go

> Describes deleted code: the replicated registers. Successor: [one-log.md](one-log.md).

## Problem

A region's nine replicas span three farms, so that losing one farm leaves a quorum. Placed around the first protocol's sites, which crowd the center, nothing settled at 1,000
devices even without faults: one bridge between two farms carried the records of several committees, 260 kB in the first 16 s, where a relay moves about 10 kB/s.

## Options

Figures are the first cycle of `valley` at 4,000 devices, seeds 1 and 4, on the `ideal` medium: slowest device, busiest device, and inputs acknowledged within 10 s. Rows within a
table share their code; the tables do not.

The planner weighs each candidate's delay against the cube of every relay's load.

| weight of the load, in hops at 100 kB | seed 1 | seed 4 |
| --- | --- | --- |
| **6** | 26.9 s, 386 kB, 93% | 25.6 s, 462 kB, 97% |
| 1.5, with larger outcome parts | 50.3 s, 601 kB, 90% | 44.6 s, 537 kB, 97% |

I expected 4 s from pulling the committees in, since a round travels that way six times. The first round did end about 2 s sooner, but records queued at the
shared relays and missed the read, so a second round was needed.

| who gets each record | seed 1 | seed 4 | `storm` at 1,000, second cycle, seeds 1 and 2 |
| --- | --- | --- | --- |
| the nearest quorum of six; the others on demand | 27.5 s, 256 kB, 96% | 25.1 s, 363 kB, 99% | not finished; 44 s |
| **all nine** | 30.1 s, 308 kB, 99% | 26.3 s, 355 kB, 99% | 113 s; 32 s |

Six is 1 to 2 s faster when nothing fails. But it has no slack: one corrupt member stalled its region's writes for 6 to 9 s, and each crash pulled in a cold replica that needed
the whole table. The root committee keeps that thrift, since its spare members hold no state.

Selecting the nearest members gave a star, whose hub sent every record three or four times (105 kB of entries). Members are now selected along a chain.

## Not solved

Regions of about 60 devices (`region_size = 100`) at 1,000 devices took as long, 16 to 17 s, and moved the load to the root, whose busiest device went from about 230 to 350 kB.
On the `hopping` medium, where a device moves 2.7 kB/s, neither size settles a mesh of 1,000 in time. A flat root with signed records cannot satisfy both ends.
