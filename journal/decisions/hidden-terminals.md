# Hidden terminals under MAC retries

## Problem

Two linked masts with 12 leaves each bound no cycle on `hopping` with 7 MAC retries, without any fault: 13 MB a cycle, and about four collisions for each frame. With leaves that hear each other, a cycle took 12 s and 1.3 MB.

The MAC's backoff of at most 9 ms is shorter than any frame. So two hidden senders collide on all eight attempts, and occupy the mast's channel for 150 to 620 ms. The mast hears that as a busy channel, and cannot even acknowledge.
By calculation, twelve leaves that each probe twice a second keep it jammed for good. A multicast starts the jam, since it makes twelve leaves acknowledge within milliseconds.

## Options

Cycles that all 26 devices bound, of 6 (seeds 1 and 2), and their times. None of these runs has the [congestion reports](metastable-failures.md).

| link rule | bound | s |
| --- | --- | --- |
| none | 0 | |
| one frame in flight on each link | 0 | |
| exponential backoff by the receiver's hidden senders, with a pause after every frame | 0 | |
| both | 0 | |
| one frame in flight on each device | 3 | 25 to 76 |
| two on each device | 0 | |
| one on each device, and backoff after timeouts | 4 | 26 to 278 |
| the same, and data may join an acknowledgment, with a pause after every frame | 6 | 24 to 56 |
| **the same, with a pause only after timeouts** | 6 | 22 to 28 |
| that without the backoff (5 seeds, 15 cycles) | 0 | |

In effect the mast polls its leaves: it sends one frame, and the acknowledgment brings that leaf's data. The backoff keeps the other leaves quiet meanwhile.
An earlier attempt paced control frames too, which halved the traffic and bound at best 6 of 9 cycles.

Elsewhere the rule gains too. `valley` with 250 devices on Wi-SUN, means of cycles 1 and 2 of three seeds:

| | s | MB |
| --- | --- | --- |
| none | 48 | 8.1 |
| one frame on each link | 35 | 6.3 |
| that, with the backoff | 49 | 6.8 |
| **one frame on each device, with the backoff** | 40 | 5.9 |

One frame on each link is fastest there, and fails the masts. A surveyed community mesh of 920 nodes, 556 of whose links are bridges, went from 99 to 123 s and 42 MB to 56 to 58 s and 15 MB.

Without MAC retries the window costs time: 28 to 52 s against 21 to 24 s for that valley on `hopping`, and 53 against 35 s on `shared`. So there it applies only during congestion.
Under retries the limit is the bandwidth-delay product, which left `wisun_ofdm_1200` (7 s) and `ieee802154_250` (129 to 139 s) as they were.

## Wrong guesses

- **That the link alone would do.** The first six cycles were luck. Over ten seeds, one or two first cycles were slow enough to start the protocol's own loops, and after 150 s of heavy loss no seed recovered under any of eight link settings. With the congestion reports, 9 or 10 of 10 do.
- **That a frame should leave the window soon,** so that a slow neighbor cannot hold it. With half the MAC's retry time, 3 of 7 seeds were slow or lost, since acknowledgments are latest exactly when the channel is jammed. It now stays until its timeout, and at most twice the retry time plus 500 ms.
- **That background data could keep its small frames.** One of 280 bytes in each round trip took a manifest across 12 real agents in 12.7 s, against 3.6 to 4.1 s without the window. With full frames it takes 3.3 s.
- **That the mast should keep to its window even when it acknowledges.** First cycles then took a median of 48 s, against 27 s.

Shorter acknowledgment delays gained nothing clear under the window, and a window of 2 toward receivers with few hidden senders cost 10% to 75% more bytes.

## Earlier attempts at the link's speed

These were measured on `hopping` without MAC retries, on `valley` with 1,000 and 4,000 devices, where the link took 43.5 and 70.9 s. Differences under 15% are noise.

| design | s | why it failed |
| --- | --- | --- |
| an oracle without collisions | 23.3, 35.3 | It is the bound, and still misses 30 s. |
| receiver grants | 49.7, 66.1 | A grant takes a round trip, and an uninformed request destroys a long frame. |
| reserved time slots | 47.1, 71.9 | Slots stay partly empty, even with perfect clocks. |
| announced bursts with block acknowledgments | 41.6, 69.9 | Acknowledgments were not the cause: free ones gained nothing. |
| copies of short messages | 42.6, 73.6 | They speed up an idle chain, for 12% to 25% more bytes. |

Fixed-period pacing cut a single link from 9.9 to 3.7 kB/s, frames of 500 bytes slowed a chain, and shorter protocol timeouts collapsed the mesh.
