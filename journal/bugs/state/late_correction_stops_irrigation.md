# Clocks that ran up to the heads' time stopped an allocation that reads no head

Found by a model tester on running agents (`late_correction_stops_irrigation`). After a blackout, the clocks resumed from a saved time, and were set only after they had reached the state's. No water was allocated again, while `status` said "set them, and the state continues". Every correction of clocks that were two cycles ahead ended the same way.

**Cause.** The allocation waits because the aquifer cannot place pumping before its own time. That reason ends when the clocks reach that time, but the wait did not.

**Fix.** From then on the aquifer advances, and keeps the step in its state. Its heads and their readers stay partial, since the earlier clocks may have been ahead. The detail says that setting the clocks is too late, and an epoch keeps heads that include all pumping.

Rejected: clearing the step at a late correction, which no device can tell from an outage after clocks that were ahead; and allocating while the state stands still, which loses that pumping.

**Tests.** `an_allocation_that_reads_no_head_resumes_once_the_clocks_have_reached_the_state`. `clocks_that_return_from_the_future_settle_no_refilled_balance_and_no_recovered_head` now has `curtail`, with which the allocation still waits.

**Cost.** Up to 9 bytes in each header while the step lasts.
