# Pubsub: leases, stamps and confirmed incarnations

> The boot proofs and confirmed incarnations are deleted code: a decided round now holds each start ([one-log.md](one-log.md)). The leases and stamps are still in use.

## Problem

Applications want any device's newest value, at any update rate, on radios that the rounds need. Versions must not go back although
either end may lose its disk and its clock, and a relay may replay anything that it has seen. Unless stated otherwise, the figures come
from `crates/nexmoor-testbed/tests/simulation/pubsub`, at 150 kbit/s with 30 ms of delay.

## Design, and what was rejected on paper

- **A fresh nonce instead of a durable high-water mark.** A mark costs a write for each delivery, and an empty disk loses it anyway.
  The reply to the nonce names the lowest sequence number that is still current.
- **A lease runs from the publisher's own stamp, which the subscriber echoes.** If it ran from the arrival, a relay could replay old
  requests to fill the table and cause traffic forever. The price is a second round trip: over 6 hops at 20% loss the first value takes
  about 2 s, and a later one 0.37 s.
- **The age is derived from that exchange.** An age that the publisher writes into the value hides any delay in a relay. The bound is
  high by about the request's travel time: 0.38 s over 6 hops.
- **Pubsub has its own duplicate filter and no share in the relay budget.** Otherwise a busy tag would evict the rounds' entries and get
  their traffic throttled. Over 100 seeds, a round of 24 devices took a median of 1.38 s alone and 1.41 s beside a tag at 5,000 updates a
  second to all of them. Another tag of the same publisher went from 0.40 to 0.54 s.
- **A full table displaces a lease of its largest holder.** With only a fixed cap for each device, four devices could fill it.

## What failed

**An incarnation that only the publisher knew.** The first version sent the boot proof to the neighbors and used the incarnation at
once. It passed 106 seeds of random faults. Seed 212 then gave one version to two values. The fix is to wait until two neighbors have
returned the proof (or one, after a timeout), and a test now wipes the disk right after the first version of each boot. It delays the
first publication of a boot by about a round trip. Seeds 0 to 479 then passed, with about 750,000 deliveries.

**A burst of requests.** Five devices with 64 subscriptions each sent all requests at once, and one relay held 17 kB after 3.6 s, past
the tests' limit of 16 kB. The publisher answers about 30 a second, so requests timed out in its queue and were flooded. With at most four
unanswered requests to one publisher, none is flooded. Many separate devices can still cause this. When floods began at the
third request, 99 that subscribed at the same moment flooded 1.4 MB in all; now that they begin at the fourth, none did. The last is served
after 11 s either way. Larger bursts were not measured.

**Sending as fast as the airtime share allows.** The guess was that more frequent values arrive sooner after a stall. They do not: a
stalled radio keeps accepting frames, and the newest waits behind them. The table gives the time from the end of a 300 ms stall until a
neighbor has a value published after it, as the median and the maximum of 15 stalls. One way takes 38 ms, and a round trip 70 ms.

| interval, in hop times | messages a second | publisher stalled, ms | subscriber stalled, ms |
| --- | --- | --- | --- |
| none | 38 | 106, 112 | 49, 64 |
| 0.75 | 29 | 107, 112 | 49, 69 |
| 1 | 22 | 90, 97 | 53, 88 |
| **1.25** | 18 | 82, 97 | 56, 93 |
| 1.5 | 15 | 77, 102 | 67, 97 |
| 2 | 12 | 91, 129 | 91, 136 |

1.25 has the lowest worst case together with 1, and less airtime. The message counts include about one acknowledgment a second.

## Do the tests see each defense?

Each was removed alone. Without the nonce check two tests fail, without the lowest sequence number one, without the wait for the
catch-up three, and without boot proofs four. Without the wait for the write, or without the relay's order check, all passed at first;
each now has a test that fails.

## Real processes

Six agents ran on loopback without a rate limit (release build, AMD EPYC), and one client published 5,000 values a second over HTTP
for 20 s. The resident memory of the publisher, of a relay with a stream that nobody read, and of a subscriber three hops away did not
change by a page (10.2 to 10.8 MiB). They used 23%, 9% and 6% of a core. The subscriber had the last value within 3 ms.

## The rebuild on the shared transport

The sections above describe the first version, which had its own retries, floods and boot proofs. The proofs lost an incarnation
whenever no reachable neighbor held one: an empty disk, an earlier clock and a partition gave a lower version. Versions now use the
incarnation that the replicas confirm. With that wait removed, six tests fail on a version that goes back, the script of that case among them. The price is
that a restarted device publishes nothing without a quorum of its replicas.

- **A topic for each value was rejected on paper.** A new value restarts its topic's timeout, so a busy tag behind a relay that drops would never
  time out. The topic is instead one lease's wait for an acknowledgment. Values are sent once, and replace the item that the topic repeats.
- **Repetitions pass the pacing too.** The publisher moves the deadline of every topic but the one whose turn it is.
- **A repeated request keeps its old stamp**, which would add a whole outage to `age_s`. So a value that overtakes the reply to the second,
  fresh request waits for it.
- **Relays that do not inspect pubsub were tried**, as for all other items. A replayed value then replaced a newer one in an honest relay's
  slot. Verifying at each hop came back, and it also marks the forger's link as failed.
- **The guess that the code would halve was wrong.** Retries and proofs were about a third of it. Leases, pacing and stamps remain.

## Open

- Relays do not ration pubsub by sender. A corrupt device cannot displace rounds, but can slow other pubsub traffic near it.
- Pubsub's timeouts penalize relays in the router that the rounds use too.

## Latencies, with the replicated registers

In the simulator, on the default radio (150 kbit/s, 30 ms of delay), with
`NEXMOOR_TEST_SEEDS=200..220 cargo test -p nexmoor-testbed --test simulation pubsub -- --nocapture`:

| case | median | maximum |
| --- | --- | --- |
| 5,000 updates a second, no loss: newest value at a neighbor after a 300 ms stall of the publisher | 82 ms | 259 ms |
| the same, after a stall of the subscriber | 60 ms | 96 ms |
| an update over 6 hops at 20% loss | 0.44 s | 0.69 s |
| the first value of a new subscription over those hops | 1.9 s | 2.7 s |
| the first update after the relays die | 6.3 s | 7.3 s |
| the first update after the relays start to acknowledge and drop | 7.0 s | 13.8 s |
| each further update while they do | 0.6 s | 1.5 s |
| a round of 24 devices, alone | 4.8 s | 6.0 s |
| the same, while all subscribe to a tag at 5,000 updates a second | 5.1 s | 7.8 s |

An idle subscription costs 14 bytes a second on each hop. When 99 devices subscribe to one publisher at the same moment, the last
has its value after about 9 s.
