# An export exited with 0 while a device still had a backlog

A review of the batches found this by reading. A device that returned from an outage sent its backlog oldest first, so the ledger saw no gap, and `export` exited with 0 with a part of that water. It did the same if a cut-off minority held both copies of some reports.

## Cause

A report names only the entry before it. So the ledger knew of a missing report only from a later one.

## Fix

- A backlog that needs several requests begins with its last entry. The rest is then an ordinary gap, which the recorder also fetches from the device's history. That needs no new field.
- A valve has an entry about each cycle that it runs in. So the ledger lacks reports if those of a valve end over three cycles before a recorded round that lists it as present. The recorder asks such a device after two more periods. An empty reply is stored in `delivery_ends`, or a wiped device would keep every later export at 3.

Exiting with 3 for every silent valve was rejected: nothing shows that a dead device has a report, and each fleet has dead devices. Their allocations are `unconfirmed`.

## Tests

In `crates/nexmoor-ledger/tests/ledger/reports.rs`: `an_export_is_incomplete_from_the_first_report_of_a_long_backlog_until_its_last`, `an_export_is_incomplete_while_a_present_valves_reports_are_overdue_and_they_are_fetched_from_it` and `a_valve_that_has_lost_its_disk_and_claims_no_more_does_not_keep_exports_incomplete`.

## Cost

A long backlog takes one more request. After a valve returns from over three cycles without power, exports of that time exit with 3 until its next report, although it has delivered nothing.

## What no ledger can know

A device that is still cut off may hold outage water. It is billed when the device returns.
