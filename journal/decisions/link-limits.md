# The limit of a link under collisions

The prototypes of this entry were built on release 0.4.0, had no tests, and were deleted.

## Problem

`valley` with 4,000 devices settled in 20 s on `ideal` and in 71 s on `hopping`. Could a better link close that gap?

## Options

Times are the slowest device's, as means of six cycles of seeds 61 to 63. A further round adds about 25 s, so differences below 15% are noise.
The oracle starts a frame only when both radios are free, and keeps channel access, loss and stalls. Throughputs are for 300 kB on bare links.

| link | sink of three senders, kB/s | relay, kB/s | 10 hops, kB/s | 1,000 devices, s | 4,000 devices, s |
| --- | --- | --- | --- | --- | --- |
| roofline, calculated | 13.5 | 6.8 | 6.0 | | |
| oracle, with free acknowledgments | 13.3 | 6.6 | 4.5 | 23.2 | 30.3 |
| oracle | 12.2 | 6.0 | 3.8 | 23.3 | 35.3 |
| the product's link | 6.8 | 4.7 | 1.5 | 43.5 | 70.9 |
| receiver grants | 9.0 | 4.9 | 2.4 | 49.7 | 66.1 |
| reserved time slots | 6.6 | 4.5 | 2.4 | 47.1 | 71.9 |
| announced bursts with block acknowledgments | 6.9 | 4.9 | 1.5 | 41.6 | 69.9 |
| copies of short messages | 6.5 | 4.8 | 1.5 | 42.6 | 73.6 |

A chain of 10 hops queues early. A hop takes 102 ms at an offered 0.1 kB/s, 146 ms at 0.5, 284 ms at 1, and 786 ms at 2.

## Wrong guesses

- **Grants** need long transfers. A grant takes a round trip of 70 ms, a request of 3 ms from an uninformed sender destroys a frame of 65 ms, and a relay's two links negotiate overlapping times.
- **Time slots** raised the collision-free share of long frames from 53% to 68%, and left slots partly empty.
- **Acknowledgments** are not the cause: with free ones and real collisions, 1,000 devices took 55.6 s against 52 to 56 s.
- **Shorter protocol timeouts** collapsed the mesh: no cycle settled within 260 s.
- A regression over 16 small rules predicted 20% less time. New runs did not confirm it.

Two things worked. Striping 60 kB over two disjoint paths takes 26 s instead of 41 s. Copies of a 40 B message take it over 30 idle hops in 1.5 s instead of 2.2 s, for 12% to 25% more bytes at the median device.

## Decision

Keep the link, since not even the oracle reaches 30 s. Change [the round](round-layouts.md) so that no chain carries more than about 0.5 kB/s.
