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

## A second cause: presence went by the round

The fix for full disks shifted the random streams, and one case then had no binding round. The test was loosened to accept that. A second reader objected, and the strict test was restored, which showed [a real cause](../clocks/clock_poll_after_gap.md).
With that fixed, one device was still present with the reading before the one that it stored 16 s before the window's end.

A trace showed why. Any record of the round made its device present, and the round had outlasted a cycle. A stand-in put such a record into a new batch, which restarted its expiry, and the roll call united that batch with its own.
In a second trace, a record that was passed on at the end of a cycle arrived in the next one, so its device was never polled.

A roll call now names the devices that it has not heard itself. They keep their records and are `absent`. A record does not count as heard if it is of an earlier cycle, or if it is a provisional one whose successor is overdue.
Of two batches with equally many records, a current roll call ranks higher, and then the one with fewer absent devices. Without the first, the older batch would win. Without the second, a corrupt leader could make its region absent.

In a sweep of 120 simulated partitions, 7 had stale devices before and none after. The cycle had no binding round within its 45 s in 21 before and 26 after, all on a congested radio; we did not trace that difference.
The tests are `a_reading_that_is_stored_during_a_partition_counts_or_its_device_is_absent` and `a_device_whose_records_are_lost_before_its_reading_is_absent`, which both fail without the fix. Both testers' scripts passed once on running agents, with and without their trigger.

**Failed attempt.** Every provisional record without a successor made its device absent. In grids whose devices took no readings, up to 41 of 196 connected devices were then absent, and their water would not be billed.
So a reachable device that took no reading in the previous cycle stays present. If it takes one after its answer to the poll, and that record is late, the round still has its earlier reading. The same holds for a second reading in one window.
No leader can tell either from a device that has sent nothing.

**Cost.** One byte in each request for a batch. A device whose reading is late is `absent`, where it was present with the earlier one.

The byte shifted the random streams, and two tests failed. A stand-in passed its late records back to a failed leader unless the decision held its *latest* batch, which is fixed.
`a_dead_site_is_replaced_although_all_other_devices_restart` read the configuration at an ordinary device as soon as all had settled, although it is flooded behind the outcomes. It now reads the proposer's then, and that device's within the same 30 s.
