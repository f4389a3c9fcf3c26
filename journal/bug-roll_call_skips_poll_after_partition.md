# A roll call took the previous cycle's records as heard

Found by a model tester on a build between 0.3.0 and 0.4.0. A partition left a scheduled round undecided and healed in the next window. Connected devices got water for the previous cycle's reading, and were not `absent`.

## Cause

A closed roll call lasted until its round was decided, and kept the set of heard devices with it. Another leader's roll call of the previous cycle also counted until the window ended, so its devices were not polled.
Any later union of batches passed for a roll call, and the root accepted one from a timeout before the window's end.

## Fix

A roll call belongs to the cycle whose window it covers. It polls every device without a record of that cycle, and a batch is marked as one only while no window has ended since. The root allows no margin, since the leader waits by the same clock that dates the batch.
Batches and summaries of an earlier cycle expire after a round timeout, and so do the records of a cycle without a binding round (`log/expiry.rs`).

Polling alone left devices present through the merged tables of the previous cycle. A first version put the cycle into the batch's header, which the time of its closing makes redundant.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/undecided_rounds.rs`. Both tests failed without the fix. In a sweep of 42 simulated partitions, 12 had stale devices before it and 1 after it: two devices whose readings were stored 3 s before the window's end, which was not traced.
The script passed once on running agents.

## Cost

The stored input of a device that is cut off after an unbound cycle waits for its return, where the old record used to count.

## What remains

The fix for full disks shifted the random streams, and one case then had no binding round. The test was loosened to accept that. A second reader objected, and the strict test was restored, which showed [a real cause](bug-clock_poll_after_gap.md).
With that fixed, the case binds, but one device is present with the reading before the one that it stored 16 s before the window's end. That is not traced, and is `known_issue_a_reading_that_is_stored_during_a_partition_misses_the_binding_round`.
