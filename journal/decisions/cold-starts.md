# A mesh that boots shortly before its window

## Problem

The simulator booted every agent a round timeout before time 0, and handed all of them the operator's start at once. A first round then confirmed the boots before the first window.
The launcher boots them 10 s before time 0, and starts the log over the radio. A solar fleet also boots at any time, every day. So the simulator's first cycle was easier than any real one.

With the launcher's start in the simulator, `valley` at 1,000 devices on Wi-SUN took 31.6, 38.7 and 29.4 s on seeds 61001, 61002 and 61005. The early start took 16.6, 26.7 and 20.1 s. The traces showed these causes:

| cause | evidence |
| --- | --- |
| Each device sent a record for its boot and another for its reading, and each asked for a receipt. | 1,960 records and 2,100 receipts, against 1,000 and none |
| Each boot closed a batch of its shard. | 215 to 240 batch arrivals, against 94 |
| The operator's poll of the council's disks waited behind those records. | The start was signed at up to 8.7 s. |
| The proposer planned a full poll for the cycle that was ending. | Its polls drew a provisional record from every device. |
| After an outage of a whole cycle, every council member polled the clocks. | 479 requests between the two ballots |

## A boot is left to the scheduled round

No round starts later than two round times before the window's end, and a record needs about half a round time to reach the root. A later boot therefore gains nothing from a record of its own. That device now acts like a confirmed one.
An empty disk in a running log is the exception, since it needs a hint. The proposer also plans no full poll in the last one and a half round times of a cycle.

**Wrong guess.** The first version took any announcement of an outcome as the sign of a running log. The unsigned first part of the binding outcome counts as one, so every device sent its record again in the middle of the way down. Only an announcement from before the window's end counts now.

## One check of the clocks

| option | result |
| --- | --- |
| Start each member's poll at its boot | The same 479 requests, beside the readings. Not built. |
| Date the shard batches, so that the round itself proves the time | It needs a check at three levels and bytes in every cycle. Not built. |
| A certificate that the current cycle is c | It cannot end a member's doubt, since a clock can be nearly a period ahead within c. Every later cycle would need another. Not built. |
| **A certificate that a time has passed** | With the monotonic clock it stays a lower bound, so one serves all later cycles. |

The threshold is the one with which a poll ends: a majority of the sample. The certificate has no nonce of the member. A corrupt proposer could keep one from a time at which a majority of the clocks was ahead.
A member accepts it only within a period of its own clock, so that takes a second error of the council's clocks to the same time, whose cycle that majority could already have used up.

## The first inputs get a longer cutoff

A region [closes its batch](../../docs/internals/failures.md#cutoffs) about 8 s after the window. In the first cycle of 4,000 devices, 4 to 14 records arrived 1 to 3 s after that on seeds 61002 and 61004, and the second round for them ended at 53 to 63 s.
Those devices have no earlier input, so the binding round gives them no water. Until a cycle is bound, a region that is not degraded therefore waits twice as long, or [somewhat less in a small mesh](../bugs/rounds/first_cutoff_misses_deadline.md). This is a special case of the first cycle, and the attempt to remove its cause [failed](#what-failed).
On a build with that rule and other changes of the round, those two seeds took 34.3 and 35.8 s in one round. Seed 61001 still lacked one device, and its second round ended at 48.6 s; that is not traced.

## Results

Seconds from the window's end to the last device, on Wi-SUN. Each is one simulation.

| case | before | after |
| --- | --- | --- |
| dawn: 1,000 devices boot 5 s before a cycle, after one without power; seed 61001 | 76.1 | 16.8 |
| its busiest radio | 393 kB | 124 kB |
| first cycle with the launcher's start, 1,000 devices, seeds 61001, 61002 and 61005 | 31.6, 38.7, 29.4 | 17.6, 27.1, 21.3 |
| the same on seeds 61001 to 61008, with the regions' cutoffs | not run | 22.3 on average, 24.6 at most |
| the same at 4,000 devices, seed 61001; the early start took 34.5 | not run | 35.5 |

The dawn has both rules, which were not measured apart. In the old build, the proposal came at 27 s and the median answer at 60 s, so the records cost about 19 s and the polls about 25 s. The first cycle has no gap, so its gain is that of the boots and of the [forecasts' recipient](../bugs/rounds/forecast_goes_to_failed_proposer.md).

## What failed

`experiments/cold_starts/further_batches.patch` has the first two attempts.

**Further batches in the window.** A first record takes 14 to 17 B in a batch instead of 3, so a last batch has 540 B. Eight of those and their copies took up to 8 s to the storing leader. A shard closed a batch whenever enough such records had arrived, and the storing leader sent a preview for each set of batches.

| first cycle, 1,000 devices, seeds 61001 to 61008 | mean | worst | second rounds |
| --- | --- | --- | --- |
| one early batch, on two builds | 22.3; 21.6 | 24.6; 24.2 | 0; 0 |
| a batch for every 20 records | 21.0 | 24.4 | 0 |
| for every 14 | 25.3 | 53.9 | 1 |
| for every 28% of the shard | 24.7 | 50.7 | 1 |
| one more at 3.5 s before the window's end | 27.2 | 42.3 | not counted |

A typical seed gains about 1 s. But each batch makes the collecting leader transmit while it should receive. In a shard that is already slow, records then miss the region's cutoff, and a second round follows.
At 4,000 devices, seeds 61001 and 61004 took 32.8 and 62.8 s with the rule, and 42.8 and 54.4 s without it.

**One forecast in the first cycle, in place of two.** It deletes 40 lines, and changed nothing at 1,000 devices. At 4,000, one region's forecast was queued behind its previews until 11 to 13 s, and all summaries waited for it. The preliminary forecast stays.

**Fewer extra rounds.** With at least 50 s between them, and none in a cycle's last 100 s, `mixed` at 1,000 devices fell from 49% to 40% on seeds 61002 to 61005. So extra rounds are not what makes the next cycle late. Without them, more batches and failed members are left for the window.

**Fewer batches after a blackout.** One unconfirmed batch for each shard, and a longer wait for a pause in the boots, gained nothing on two seeds: 38.5 and 54.6 s against 37.9 and 44.5 s.

## What stands in the way

- **Bytes.** A first table has 7 kB for each region, against 1.3 kB of changes in a warm cycle, and half of it is random boot ids. It has to cross the storing leader three times and up to 16 hops at about 1 kB/s, and 45% of it arrives only after the window.
- **Faults that begin with the first cycle.** No earlier round has listed the dead devices or replaced the dead members. With the launcher's start, the first cycles of `mixed` 61002 and 61005 had 87% and 69% of the devices on time, against 100% and 98% with the early one.
- **A recovery is often still two or three rounds.** `storm` at 1,000 devices, seed 61001, bound its second cycle with 264 devices absent, and settled 94 s after the faults. It took 60 s before the regions had cutoffs, which are the suspect. `brownout` took 53 s in two rounds, against 57 s.
- **The busiest radio** sends 240 to 350 kB in the first cycle of 4,000 devices. A third of its messages are the first tables of the spare members, after the round.
- **A flood of a configuration** still takes 7.4 MB at 4,000 devices, or two copies of 900 B for each device, outside the window. A notice and a request cost about as much airtime as the second copy, so pulling it would gain nothing.
