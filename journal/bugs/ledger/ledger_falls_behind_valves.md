# With 4,000 valves, the ledger fell behind and its reports expired

A model tester put a valve at each of 4,000 real agents, with default settings and no fault (`ledger_falls_behind_valves`). The ledger billed 9,585 of 32,000 deliveries, and `export` exited with 0. In the simulator, the rest expired after 90 minutes.
K110 is the same limit in the audit, and K31 a device whose reports waited for its repair.

## Cause

Each delivery traveled as a signed report of 134 bytes, which is more than a recorder's share of the radio. Replicas kept a report for 90 minutes, a device only its latest entries, and no ledger knew what it lacked.

## Fix

A shard's collecting site certifies its reports as one packed batch. Entries have sequence numbers, so the ledger knows its gaps, and fetches them from the device, which keeps 35 days. `export` and `verify` exit with 3 on a gap or a backlog.
[The decision](../../decisions/report-batches.md) has the options and the measurements.

## Test

In `crates/nexmoor-ledger/tests/ledger/reports.rs`: `a_fleets_deliveries_arrive_within_a_cycle_in_certified_batches_of_a_few_bytes_each`, `a_report_that_no_replica_has_is_fetched_from_its_device_and_billed_in_its_own_cycle`,
`an_export_is_incomplete_while_the_recorder_has_a_backlog`, `an_export_names_the_device_of_a_lost_report_until_that_device_returns`, and for K31 `the_reports_of_a_device_with_corrupt_firmware_are_billed_in_their_cycles_after_its_repair`.

## Cost

Ledger format 4. In a large mesh, three corrupt members of a collecting site can falsify their shard's volumes, as they can its inputs.

## What remains

- K6: a confirmed report is on one disk until its batch is replicated, which takes up to about a cycle. A cut-off device must confirm reports too, so no design closes that time.
- K7: the sites still keep a round for only 90 minutes. The water of a lost round is billed, and `export` exits with 3.
- K31: nothing may leave a corrupt device before its repair. Its test also passes without the history, so it guards the bill and does not reproduce that row.
- K110: the audit's phase `shards` was not repeated at 30 s.
