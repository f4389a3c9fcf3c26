# Link: congestion control

## Problem

With collisions in the radio model, 60 devices never settled. The suspects were a pacer that assumed the whole bit rate, retransmissions
without backoff, copies that grow with loss, and the simultaneous start. The control may use only what a UDP socket shows, and may not slow
`ideal` by more than 10%, although 20% of all frames are lost there too.

## Method

`crates/nexmoor-testbed/tests/congestion` runs bare links on the simulator's media, with static routes and no protocol: 200 devices, 20% loss,
stalls, 3 seeds. Each cell is the mean time in seconds until the last message of a workload arrives, and the kilobytes of all devices. `Inputs`
varies by about 15% between equal settings, and the others by about 5%. The alternatives were temporary patches with their constants in
environment variables. CMA-ES tuned about 45 of those for the two rows marked as tuned. The others got one to four settings.

## Alternatives on `hopping`

| control | Inputs | Votes | Path | Incast | Flood | Multicast | false alarms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 14.9, 897 | 2.0, 58 | 5.5, 108 | 5.8, 268 | 2.3, 1124 | 3.3, 1021 | 83 |
| a fixed sixth of the bit rate | 11.1, 675 | 1.8, 22 | 10.9, 58 | 7.9, 124 | 5.0, 549 | 8.8, 367 | 0 |
| time slots of 100 ms from a distance-2 coloring, perfect clocks | 43.6, 449 | 5.6, 16 | 32.9, 45 | 19.6, 92 | 23.7, 375 | 25.4, 306 | 0 |
| receiver-driven turns for every frame over 400 bytes | 14.0, 704 | 1.7, 32 | 9.6, 45 | 6.9, 94 | 3.7, 585 | 7.7, 330 | 0 |
| turns only after timeouts | 6.9, 732 | 1.6, 32 | 4.1, 45 | 4.0, 112 | 2.4, 668 | 3.6, 417 | 0 |
| a rate from loss and delay signals, tuned | 7.9, 664 | 1.5, 26 | 4.6, 44 | 3.5, 100 | 2.4, 748 | 3.5, 410 | 0 |
| backoff with a window, tuned | 8.5, 633 | 1.4, 23 | 4.8, 45 | 4.1, 101 | 2.6, 624 | 3.7, 390 | 0 |
| **shipped:** that backoff, with fewer rules | 10.9, 621 | 1.6, 25 | 4.4, 48 | 3.9, 113 | 2.3, 666 | 4.1, 467 | 0 |
| shipped, without the pause and the window of 1 | 8.7, 626 | 1.7, 28 | 4.4, 59 | 4.2, 145 | 2.6, 760 | 4.7, 636 | 2 |

| other media | Inputs | Votes | Path | Incast | Flood | Multicast | false alarms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ideal`, none | 2.6, 653 | 0.39, 24 | 3.0, 67 | 1.7, 133 | 1.7, 516 | 2.3, 452 | 0 |
| `ideal`, a rate control tuned for all media | 3.0, 631 | 0.56, 18 | 4.1, 46 | 2.3, 85 | 1.8, 422 | 3.4, 312 | 0 |
| `ideal`, shipped | 3.0, 659 | 0.37, 23 | 2.9, 65 | 1.8, 137 | 1.7, 502 | 2.6, 450 | 0 |
| `shared`, none (1 seed) | 16.8, 1039 | 3.2, 61 | 5.1, 113 | 5.5, 242 | 6.7, 1763 | 7.9, 1111 | 703 |
| `shared`, shipped | 16.5, 665 | 2.5, 28 | 4.9, 49 | 4.4, 116 | 4.3, 1158 | 5.8, 550 | 8 |
| `hopping` declared as `ideal` | 10.3, 636 | 1.8, 30 | 4.8, 54 | 4.1, 130 | 2.6, 907 | 3.3, 692 | 4 |
| `shared` declared as `ideal` | 16.6, 686 | 2.9, 33 | 5.0, 56 | 4.7, 131 | 4.8, 1397 | 6.7, 794 | 176 |
| 7 MAC retries, 90 bytes of overhead | 10.3, 1683 | 3.2, 66 | 4.8, 67 | 5.3, 201 | 3.5, 1852 | 3.4, 489 | 1 |
| the same, with neither the medium nor the retries declared | 18.2, 2090 | 4.8, 112 | 4.9, 101 | 5.5, 308 | 4.2, 3040 | 4.0, 1381 | 205 |

## Decisions

- **Backoff with a window.** The three adaptive controls end within noise of each other, and this one needs no new frames and little state.
  Turns lose because a request and its grant both survive only 64% of the time. Time slots send the fewest bytes, and wait a second at every hop.
- **Delay tells contention from loss.** Round trips of 1.2 to 2 times the median are 1.7% of all on `ideal` at any load. On `hopping` they are
  7% on a quiet radio and 20 to 33% on a busy one. So a sequential likelihood test decides within a few dozen acknowledgments, where the loss rate
  needs about a hundred (calculated). The manifest's `medium` is only its prior. A radio without carrier sense escapes this test, and gets the pause after 6 timeouts in a row.
- **Copies only without contention.** They take a path from 4.1 to 3.0 s on `ideal`. On `hopping` they gain nothing (4.4 against 4.3 s) for half
  as many bytes again, since the receiver cannot forward while the copy is on the air. No single policy served both media.
- **Probes are spaced at random.** One probe every 40 ms destroys every 65 ms frame to that receiver. Detection went from 1.4 to 2.2 s.
- **Handshakes back off exponentially.** That took the false alarms of a simultaneous start from 13 to 0 on `shared`, and from 337 to 0 under undeclared MAC retries.
- **Small gains, each by itself:** a retransmission keeps its position in the queue (`Inputs` 11.1 to 8.0 s), every frame repeats the last
  acknowledgment (`Bulk` 30.2 to 27.7 s), longer acknowledgment delays (23% of a flood's bytes), a timeout that grows with the load (10% of the
  bytes), and Nagle's rule (`Inputs` with MAC retries from 24 to 14 s).

## Wrong guesses

- **That the link caused the collapse.** Bare links without any control still delivered everything. They doubled the bytes and raised
  hundreds of false alarms. With the new link, the former protocol still never settled on 60 devices: it handed its links 1.1 MB of repetitions per device.
  The fix for that is the queueing delay in `timing.rs`.
- **That a better control would raise a busy device's throughput.** At a sink with three hidden senders, 18% of the long frames arrived. That is
  unslotted ALOHA. Backoff limits from 4 to 32 slots, windows from 1 frame up, turns of 6 frames, shorter frames and pacing all gave 18 to 24 s for 350
  inputs. One device moves about 3 kB/s, so on these media a round is as fast as its busiest device's bytes allow.
- No gain, so removed: loss detection from later acknowledgments, Karn's rule for the backoff, several priorities in one frame, and a timeout margin learned from very late acknowledgments.

Not built: a schedule of exclusive slots for the backlogged links only. By calculation it gains at most a factor of 1.8 at a saturated device, costs
up to a second a hop there, and needs synchronized clocks.

## Frame size and budget

Fragments carry byte offsets instead of indexes, at up to one more header byte, so that a change of size loses no acknowledged data. Counting
lost frames in a row would fire under collisions. So the rule counts the lost frames that are longer than every delivered one, less the lost
short ones. A link that drops frames over 300 bytes now costs under 2 bytes for each message byte, and 45% loss of any length reduces frames after fewer than 1% of the messages.

The budget is a token bucket whose burst and hourly refill add up to the duty cycle. An exact sliding window would allow a quarter more, but a
device could then spend its hour at once and be silent for eleven cycles.

Background data used to stop below half of the bucket, so a mesh whose rounds used up the budget could neither be recorded nor get a manifest. The rounds' own limit would let
any observer drain the reserve. It now has a second bucket with an eighth of the refill.

## The rules in force

A link infers contention once enough round trips take 1.2 to 2 times their median. On a medium that was declared ideal, it must also [lose more frames than planned](../bugs/links/jitter_taken_for_contention.md).

| | without contention | with contention |
| --- | --- | --- |
| copies of a critical message | up to 2 | none |
| retransmission | at once | after a random backoff |
| unacknowledged frames | 48 | 12; 1 after 4 timeouts in a row |
| small messages that are not urgent | sent at once | batched |
| delay of acknowledgments, except of critical messages | half a frame's airtime | 4 times that, and repeated |

A link halves its frames if 10 long ones in a row are lost while shorter ones arrive. It retries after 2 s, then 4 times as long, up to 30 minutes.

## The check against ns-3

`benchmarks/ns3/run.sh` runs `valley` with 60 devices over ns-3's IEEE 802.15.4 and over the `shared` medium, and checks both histories. It needs `g++` and ns-3 3.37 (`libns3-dev`).
With the previous round protocol, the worst cycles of seeds 1 to 5 took:

| | ns-3, s | `shared`, s |
| --- | --- | --- |
| no MAC retries | 37, 35, 133, 36, 37 | 41, 37, 67, 38, 36 |
| 3 MAC retries | 41, 39, 58, 42, 42 | 51, 44, 64, 48, 49 |
