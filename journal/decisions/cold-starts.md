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
