# A valve controller with an intact checkpoint skipped a billed cycle

A model tester found two cases on running agents. The first is fixed, and the second is open.

## Restarts in consecutive cycles

The controller was down across the start and the round of two consecutive cycles, and did not deliver the second.

**Cause.** A restarted controller kept the statement on its first cycle, and then only removed that cycle, which left none.

**Fix.** When the wait in that cycle has ended, it writes a statement on the next cycle with its own latest round. Every run without a checkpoint writes the same, and it permits only rounds that this run would deliver itself. So a cycle is still delivered at most once. The tester's script passes.

**Rejected.** Adding the next cycle to the former statement at the start. That has an earlier round, so a failed write and a step back of the clocks would permit a second delivery.

**Tests.** In python/tests/test_valve_controller.py: `test_restarts_across_two_consecutive_rounds_deliver_each_once` and `test_a_stale_checkpoint_permits_no_second_delivery_of_the_next_cycle`.

**Cost.** One more write after a restart into a cycle without water.

## Still open: two boots in one cycle

A device boots in the window without a statement on that cycle, reports, and reboots across the round. The cycle is billed and not delivered.

**Cause.** The first boot's agent was still catching up, so the statement names no round, and the controller substitutes the second boot's catch-up round.

**Why it stays.** The same file results if a run has delivered the cycle, and the device then reboots twice. Only the earlier statement tells the two apart, and one that does not name the cycle may come from a failed disk or an old image. A missed delivery is preferred to a second one.

**Test.** `test_a_reboot_during_the_catch_up_skips_no_billed_cycle` is expected to fail.
