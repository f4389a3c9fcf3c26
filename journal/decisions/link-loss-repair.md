# Link: loss repair, redundancy and acknowledgments

## Problem

A sweep crosses dozens of hops in series, mostly on links that were idle just before. With one plain transmission
per timeout, a 250-byte message took 80 ms a hop on the headline radio, of which 46 ms are delay and airtime. Stalls add
about 9 ms (calculated: two ends, each stalled 3% of the time, for another 150 ms on average). The rest is loss repair.
Bytes per cycle are a headline figure too, so each option was measured for both.

## Method

Everything ran in virtual time on the radio model in `crates/nexmoor-core/src/link/tests/network.rs`: 150 kbit/s, 30 ms
delay with 20% jitter, and 300 ms stalls every 10 s per device. Bytes are per message and hop, in both directions, with the
radio's overhead. Each row changes one thing from the baseline, by a temporary patch that is not in the tree.

- **Chain:** 40 hops with a loss of 5% to 45% (mean 20%), 50 seeds of 20 crossings. `expected_loss` starts correct.
  `cargo test --release -p nexmoor-core measure_chain -- --ignored --nocapture` prints today's figures.
- **Clique:** 8 devices at 20% loss all send to each other at once, 300 times, one seed. The time is until the last
  message arrives. This workload was a temporary test.

## Chain: mean ms a hop, and bytes

The baseline is the first version, which acknowledged before it forwarded.

| change | Critical 100 B | Critical 250 B | Critical 450 B | Urgent 250 B | Normal 250 B |
| --- | --- | --- | --- | --- | --- |
| baseline | 48.9, 542 | 59.7, 920 | 75.5, 1372 | 83.2, 536 | 87.9, 533 |
| no copies | 69.7, 325 | 80.1, 604 | 94.3, 994 | same | same |
| always one copy | 52.2, 473 | 62.3, 862 | 76.1, 1391 | same | same |
| always two copies | 48.2, 626 | 58.8, 1150 | 72.6, 1832 | same | same |
| up to three copies | 47.8, 579 | 59.3, 950 | 74.9, 1390 | same | same |
| `MIN_COPY_GAIN` 0.1 (baseline 0.25) | 48.6, 574 | 58.7, 1007 | 73.3, 1558 | same | same |
| `MIN_COPY_GAIN` 0.5 | 49.5, 505 | 62.3, 828 | 79.3, 1209 | same | same |
| `MIN_COPY_GAIN` 1 | 51.3, 452 | 67.2, 718 | 87.4, 1066 | same | same |
| TCP's estimator (mean + 4 deviations) | 49.7, 544 | 61.1, 940 | 75.8, 1414 | 97.5, 522 | 103.2, 522 |
| margin of 2 median deviations | 48.8, 549 | 60.1, 934 | 75.0, 1383 | 79.9, 565 | 85.5, 564 |
| margin of half the round trip | 48.8, 544 | 60.4, 933 | 75.5, 1391 | 87.8, 526 | 92.8, 526 |
| no repeated acknowledgment | same | same | same | 82.8, 581 | 87.7, 581 |
| no acknowledgment delay | same | same | same | 81.9, 551 | 83.7, 547 |
| acknowledgments yield to all critical frames | 46.9, 545 | 57.9, 951 | 73.2, 1465 | same | same |
| **shipped:** they yield to the first of a burst | 47.2, 546 | 58.3, 946 | 73.7, 1455 | 83.2, 536 | 87.9, 533 |

## Clique: ms until all have arrived, and bytes

The baseline is the shipped version.

| change | Critical 250 B | Urgent 250 B | Normal 40 B | Normal 250 B | Normal 4 x 250 B |
| --- | --- | --- | --- | --- | --- |
| baseline | 386, 723 | 496, 525 | 408, 192 | 535, 518 | 1198, 410 |
| TCP's estimator | 447, 745 | 816, 507 | 646, 190 | 913, 504 | 1666, 387 |
| no repeated acknowledgment | same | 492, 564 | 397, 191 | 526, 552 | 1111, 455 |
| no acknowledgment delay | same | 459, 528 | 334, 199 | 500, 523 | 1185, 408 |
| no margin for a busy peer | same | 479, 543 | 400, 191 | 507, 531 | 1038, 443 |
| twice that margin | same | 518, 525 | 414, 190 | 558, 512 | 1350, 390 |

## Decisions

- **Copies are the one large gain:** 20 ms a hop for 40% to 70% more bytes. Copy `k` is sent if `loss^k * timeout` exceeds a
  quarter of its airtime. That is within 3 ms of always two copies, at 13% to 25% fewer bytes, and sends none on a clean link.
  A 250-byte hop takes 58 ms against a floor of about 55 ms with stalls, so little is left in this layer.
- **The round-trip time is a median of 15 samples.** One stalled sample inflates TCP's estimator for many messages, which costs
  15 ms a hop on the chain and up to 70% on the clique. There is no backoff: after five timeouts, 43-byte probes replace the data.
- **An acknowledgment is sent twice when that is cheaper** than the retransmission that its loss would cause, and only on an
  otherwise idle radio. It saves 6% to 10% of all bytes for messages of 250 bytes.
- **A relay forwards before it acknowledges.** It gains 1.5 ms a hop. Yielding to every critical frame gains 0.4 ms more, but a
  stream of them would starve the acknowledgments.
- **The acknowledgment delay stays, narrowly.** The guess was that it would save much. It saves at most 4% of the bytes and costs
  1 to 4 ms a hop, and up to 74 ms on the clique. Neither workload has replies that could carry the acknowledgment, where it saves
  42 bytes each. A caller that needs the latency has `Critical`.

## Shipped figures on the other radios (250 bytes: ms a hop, bytes)

| radio | Critical | Normal | 300 kB of Background at 20% loss |
| --- | --- | --- | --- |
| `wisun_fsk_150` | 58, 946 | 88, 533 | 11.9 kB/s |
| `wisun_fsk_50` | 130, 1018 | 178, 674 | 3.7 kB/s |
| `wisun_ofdm_1200` | 37, 1095 | 61, 536 | 98 kB/s |
| `digimesh_900` | 91, 1081 | 145, 619 | 6.8 kB/s |
| `ieee802154_250` | 86, 2336 | 168, 1016 | 10.9 kB/s |
| `unlimited` | 34, 1120 | 56, 532 | 293 kB/s |

Not tried: an erasure code across fragments. It should help `ieee802154_250` most, where a message has 7 fragments.
