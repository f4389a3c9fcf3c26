# Routes, repetitions and overload

## Routing

| option | verdict |
| --- | --- |
| Flood every link's state | An estimated 36 kB for each device at a start with 5% dead links, and more in a cycle in which 3% of the devices die. |
| Distance vectors toward the committees | A corrupt relay can attract traffic, and members and tags need any-to-any routes as well. |
| **Source routes, with signed reports passed back along the traffic that met a failure** | Chosen. A relay forwards without a search, and a report crosses each link once. |

A challenge in each cycle finds dead, silent, late and garbling neighbors for about 100 B of messages a device. A relay that passes it and still drops is avoided by random penalties on the relays of
an unanswered route. Blaming the next hop by staggered timeouts would locate it, but would blame honest relays under congestion.

## Every collapse was a feedback loop

This section and the next three describe the replicated registers, which [one-log.md](one-log.md) replaced.

The design worked at the first attempt on 60 devices, and collapsed at 300. A trace of every message by kind, sender and time found each loop. Figures are bytes handed to the links.

| symptom | cause | fix |
| --- | --- | --- |
| 12 leaders for 4 regions | Two timeouts sent a device to the next replica, which then led, and voided the first leader's votes. | A replica passes records to the first reachable one, and leads only after a long wait. |
| 316 kB of receipts from one leader | Each repeated 130 B record got its stored 880 B receipt again. | It joins the next batch. |
| replies starved | Repetitions had a higher priority than the receipts that would have ended them. | Repetitions go last. |
| three rounds in each cycle of `valley` | No reply reaches a corrupt device, so it asked every replica in turn, and one without the outcome asked for a round. | Neighbors relay only its first record. |
| 13 MB in 60 s of `storm` at 1,000 devices | 960 devices fetched an overdue outcome, and each got the previous round's by unicast. | A fetch states what it holds, and replies share a multicast. |
| 20 MB of entries | Eight replicas each asked for, and each returned, the same difference, again after every change. | One repair at a time, and only while a request waits. That left 3 to 5 MB. |
| 2.6 MB of decisions | Every repeated request carried the last decision. | A lagging member asks for it. |
| 15 MB of attestations at a mass start | Devices started at random times, so each batch went to the whole region. | They start in the order of their cells: 12 MB. I had expected a third. |

Wrong guesses: sending records at the link's coalescing priority changed nothing that the seeds' noise did not hide, and removing the second copy of large critical items cost 7 s over two rounds.

## Still open

`storm` at 1,000 devices recovers, but takes from 31 s to over a minute after the last fault, with about 1 MB at the busiest device. Hundreds of devices repeat their records while their
region lacks a quorum, the first round after the outage misses some inputs and replaces the members that were absent, and the second then waits for the handover.

## Floods from a corrupt device

Without a limit, the flood tests took minutes of wall time. Each relay now gives each neighbor a budget for the kinds of item that an honest device seldom
originates: 100 at once, and one more in 16 hop times. A neighbor that exceeds it counts as failed for half a period. The busiest honest device of 40, in kB
for its worst cycle, against about 115 without a flood:

| variant | item flood | start flood | huge rounds |
| --- | --- | --- | --- |
| every item costs 1 | 412 | 1,053 | 590 |
| a start request that contradicts the last costs 25 | 499 | under 400 | under 400 |
| the same with a budget of 64 and a cost of 16 | 462 | 531 | under 400 |
| budget 100, and a commit costs 3 | 420 | under 400 | under 400 |

The figures move by a quarter with any unrelated change, so the commit's cost of 6 is tuned, not derived. Charging confirmations was a mistake: other devices
decide how many a device sends, and in search seed 6 competing leaders made a device exceed its budget that way. The budget does not cover votes, records,
confirmations or forged trails, and it is off on the `unlimited` radio.

## Seeds that were not tuned to

`valley` at 4,000 devices took 25 to 28 s on the seeds used for tuning, and 23 to 55 s on seeds 101 to 103. Switching the flood budget off changed nothing, and
neither larger parts nor another placement weight helped consistently. One `field` hour of 1,000 devices (seed 101 of another generator) was on time for six cycles,
took 280 s in the seventh, and had no settling time in the other five. It is not diagnosed. Search seed 6 may be the small case: after three of 11 disks are damaged,
up to eight devices lead each region at once, and their writes and repairs keep each other's timeouts firing.
Doubling a request's timeout from its first repetition made that seed recover. It was one of seven backoff rules tried, and the only one that also passed the flood
and misrouting tests, so it is tuned to those tests.

## Reads that the history lacks

A region reports its read when its leader sees the decision. Other regions settle the first stage from its summary alone, so a region that is cut off in between
leaves a history that cannot be checked. Reporting the leader's own last summary for a missed round failed: another leader's read may be the decided one, and 15 of
1,200 search seeds then showed a wrong value. The fix is to log every read with its digest, and to let the testbed keep those that a decision names.

## The airtime budget of the log

Each restart needs a round, and a round costs its busiest device about 200 kB at 4,000 devices. The prototype was 0% on time after `overload` had ended, since relays had used up their duty cycle.

| rule for rounds beyond the scheduled one | `overload`, after its end | `storm` at 4,000 |
| --- | --- | --- |
| A fixed gap of 30 s (prototype) | 50% to 100% | up to 87 s |
| A bucket of predicted airtime | 0% to 70%: losses make a round three times dearer than predicted | 39 to 69 s |
| A bucket of the leader's measured airtime, a twelfth of the time, saved for 240 s | 97% to 100% | 29 to 128 s |
| Two buckets: 120 s for few devices, 720 s for many | 75% to 100%, 4 MB | 26 to 111 s |
| **120 s and 420 s, a wait of at most 120 s, and a doubling wait for rounds beyond the budget** | 100% | 26 to 49 s |

Ending the wait once no new demand arrived voided the budget: under overload the leaders stop closing batches, which looks like quiet. Hence the doubling.
The smaller burst is now 160 s, so that one round may follow the scheduled one at once. That replaced two special cases, for late inputs of the window and for the minute after a recovery.
At 240 s a cycle of `field` had up to six rounds.
A summary that waits for the budget used to fail over to the second proposer, whose budget was unspent. The root now answers that it is postponed.

On a 50 kbit/s radio a phase never ended. The root's queue delayed every region at once, each timeout named another member, and each new member needed the data again.
The root now repeats nothing while most regions are late, and a fetch waits for half of a round's airtime.

`field` still costs its busiest device up to 1.3 MB in the cycle in which a farm returns, against a target of 900 kB. That cycle has five or six rounds.

## Timeouts where frames collide

Worst first or second cycle of six `valley` seeds (three for 1,000 on `hopping`). A longer queueing term stops repetitions of messages that are only waiting. Longer hop times also slow each failover.

| queueing term | hop time | `hopping`, 4,000 | `hopping`, 1,000 | `shared`, 1,000 |
| --- | --- | --- | --- | --- |
| 60 B a device | as it was | 160 s | 211 s | 152 s |
| 90 B | 1.5 times | 141 s | 78 s | 120 s |
| 120 B | twice | 110 s | 89 s | 126 s |
| **120 B** | **as it was** | 92 s | 96 s | 127 s |
| 240 B | as it was | 226 s | 90 s | 148 s |
