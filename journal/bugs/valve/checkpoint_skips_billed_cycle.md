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

**Why it stays.** Two histories give the second boot the same files, clocks and replies, and need different outcomes:

| history | before the second boot | it must |
| --- | --- | --- |
| 1 | The device has been off for hours. It boots in the window, reports, and loses power. | deliver |
| 2 | The device has run for hours with a checkpoint directory that accepts no write. It reports, opens the valve, and loses power before its agent has written the offer. It boots with a writable directory and a saved clock that shows the window, and loses power before it has heard a neighbor. | skip |

The former statement is outdated in both, so carrying its round over would deliver history 2 twice. The agent's receipt lacks the offer in both. Telling them apart needs an offer that waits for the agent's disk, and then a full disk would stop that device's water. A missed delivery is preferred to a second one.

**Test.** `test_a_reboot_during_the_catch_up_skips_no_billed_cycle` is expected to fail.

**Closed.** The agent grants each cycle once, and the ledger bills [reports](../../decisions/billing.md), so the checkpoint is gone. That test now passes.
