# Link: sessions, slots and failure detection

The measurements use the radio model and workloads of [link-loss-repair.md](link-loss-repair.md). An option without a number was
rejected by reasoning, not built.

## Sessions

Both ends start a Noise KK handshake at once, either may restart, and any initiation may be a replay. Devices have no trusted
clock and may lose their disks, so timestamps or counters cannot order initiations. An initiation therefore only creates a
candidate session, which the first frame in it promotes, and a token bucket limits the responses.

- A fixed initiator per link would need an unauthenticated request from a restarted responder, which anyone could replay to
  force new sessions. So both ends initiate, and the end with the smaller key ignores an initiation while its own is recent.
- If reordering still leaves the ends in different sessions, every eighth probe of an unresponsive peer is an initiation. The
  cost is an occasional needless `Connected` after a partition.
- A cold start at 20% loss costs 594 bytes and 1.1 to 1.5 ms of CPU per link, both ends together (AMD EPYC, loaded). The guess
  that curve25519-dalek's precomputed tables would cut that was wrong: 1.29 and 1.33 ms with them, 1.46 and 1.22 ms without. A
  250-byte message and its acknowledgment cost about 10 us, with the test's radio model.

## Slots

- **Reassembly has lanes instead of an eviction timeout.** A receiver that evicts a partial message has already acknowledged
  its fragments, so the message would be lost silently. The sender assigns one of 32 lanes and reuses it only when done. That
  bounds a peer's reassembly payload at 4 x 60,000 + 28 x 4,096 bytes, for about one header byte.
- **A partly sent fragmented message is completed before its replacement.** At 5,000 updates a second, restarting would never
  complete one. The newest value waits for one transfer in exchange.
- **A rapidly replaced slot sends four times a round trip.** The pacer cannot see that a stall filled the driver's queue, and a
  saturated radio never drains it. For a 16-byte value at 5,000 updates a second, the worst age at the peer from 100 ms after a
  stall was 71 ms at 16.1 kB/s without the limit, and is 55 ms at 3.7 kB/s with it.
- **Duplicates are recognized among 1,024 message ids.** The first window of 128 let more than 5% duplicates through when 284
  messages were pending at once.

## Failure detection

The detector counts unanswered probes after the first 750 ms of a silence, until loss explains the series with a probability
below 1e-6. That took about 1.4 s at 20% loss, and takes 2.2 s with the random spacing of
[link-congestion.md](link-congestion.md). Counting probes instead of time means that a paused process raises no alarm.

- The first version used 1e-5, and raised 2 false alarms in 760,000 chain messages. It also raised the alarm before its last
  probe could have been answered. With both corrected there were none in the same runs.
- One alarm in 9,000 messages, at twice the usual stall rate, survived the change to 1e-6. The trace showed three stalls and
  some losses in one silence of 1.24 s, which no detector that fires at 1.2 s can accept. The test with random stalls was first
  replaced by one that schedules consecutive stalls of both ends. That one proved weaker. Of 20 sets of seeds, these failed:

  | weakened detector | random stalls | scheduled stalls |
  | --- | --- | --- |
  | probability 1e-3 | 11 | 5 |
  | probability 1e-4 | 4 | 0 |
  | alarm before the last probe can be answered | 2 | 0 |
  | no allowance for stalls | 2 | 1 |

  So both tests are kept, and the allowance rose from 600 to 750 ms. Over 300 sets of seeds (2.7 million messages under random
  stalls) that took the false alarms from 4 to 1, and detection from 1.23 to 1.39 s. No allowance gives zero on every seed.
- Treating a late acknowledgment from another peer as a sign of a local stall was rejected: with seven neighbors it would delay
  about a third of the true alarms (calculated).
