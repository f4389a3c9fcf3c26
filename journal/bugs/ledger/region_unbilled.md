# Delivered water was exported as 0, in silence

A model tester found two regressions of the [receipts](released_after_cycle_end.md), with 30 devices in 3 regions. In both, all clients got 45 m3, and `export` said 30 `released` and exited with 0.

1. One region restarted while the recorder was off.
2. One region was cut off for 9 minutes after a round. A second recorder, started later, stored 45.

## Cause

A device that no receipt decides is stored as `absent`, and only `verify` told it from a silent one. The recorder stored a cycle after 500 s without receipts, and never looked at a stored cycle again.

## Fix

`export` names each cycle and device that is `absent` although the certificates list it as present, and exits with 3.

The recorder still stores the cycle after 500 s. It reads each recent cycle back from the file, and asks for the missing receipts until the cycle is 90 minutes old, with the polls that new cycles leave and pauses of up to 64 s.
It replaces the receipts and rows in one transaction, unless another recorder has changed them. `verify` reads an invalid cycle twice, since a correction may fall between its queries.

Keeping the cycle in memory until its receipts arrive was rejected: the other regions' rows would be missing for 90 minutes, and a restart of the recorder could lose them.

That left the restart open, since receipts were in memory only. Each device now appends its offers to the [archive's log](K-A8.md), and at a cycle's end also the fact that it has offered nothing or less than all stages.

An offer does not wait for its write: a slow or full disk would otherwise withhold water. So a power failure within that write can lose an offer, and a device that restarted between the round's start and the cycle's end never
denies. If it has no offer, it stays unconfirmed, and `export` names it.

## Test

`crates/nexmoor-ledger/tests/ledger/late_receipts.rs`:

- `receipts_that_arrive_after_80_minutes_correct_the_stored_cycle` counts 24 of 36 devices with the corrections disabled.
- `export_names_the_devices_whose_receipts_a_restart_has_erased` and `export_does_not_name_a_device_that_was_silent_in_the_round` use a result that did not exist before the fix. A first version restarted the region within the round's own cycle, and lost no receipt.
- `a_restart_keeps_the_receipts_of_a_region` was the expected failure of the open part. The test of `export` now wipes the region's disks, since a restart no longer erases anything.

The tester's script passes on running agents with the restart and without it. Its partition, which takes 10 minutes, was not run again, so corrections have been tested in simulation only.

## Cost

The log's cost is in [K-A8](K-A8.md). `export` verifies the certificates of each cycle with a selected absent device, and the recorder does so once more for each recent one; neither was timed.
A silent region's sample is asked for up to 90 minutes. The rows of a cycle can change for that long. `export_csv` returns an `ExportReport`, and `record` has the event `corrected`.
