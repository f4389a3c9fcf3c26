# Reports stopped while no replica could write its archive

A model tester made every archive unwritable (`unwritable_archives_stop_reports`). 6 of 48 deliveries were billed, and no status showed a problem.

## Cause

A replica acknowledges only after its write, and a device sent nothing new before that acknowledgment.

## Fix

A request without an acknowledgment expires once there are later entries, and the device goes on with those. It returns to the earlier ones after the next acknowledgment, so none counts as replicated too early. The status has the problem `archive_unwritable`.

Acknowledging from memory would have been shorter. It would let a power failure take both copies of a report whose device then dies.

## Test

`reports_go_on_while_no_replica_can_write_its_archive` in `crates/nexmoor-ledger/tests/ledger/reports.rs`, and `an_archive_that_fails_or_blocks_delays_no_round` for the problem code. The script passes with and without its trigger.

## Cost

With lost acknowledgments, some entries travel twice.
