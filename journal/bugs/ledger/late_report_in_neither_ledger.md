# A report that came after the ledger was moved was in no export

A model tester moved the ledger while a device was cut off for two hours (`late_report_in_neither_ledger`). Neither file's export had its report, or a note of it.

## Cause

A new ledger bills nothing from before its first cycle, and nothing said that it held such water.

## Fix

`export` prints that volume, and names the remedy: `record` on the previous file fetches what that lacks, since each ledger stores up to when it had all reports.
Billing it in the new ledger would count twice whatever the previous one has too.

## Test

`a_late_report_is_noted_by_a_new_ledger_and_billed_by_the_previous_one` in `crates/nexmoor-ledger/tests/ledger/reports.rs`.
The script's marker is a report under an unknown id, which is [now refused](../valve/K30.md). A copy that claims the marker first passes, with and without its trigger.

## Cost

The note also counts water that the previous ledger has.
