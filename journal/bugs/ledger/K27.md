# A cycle without a result hid a silent valve, and a power failure left a gap for good (K27, K100)

A review of the journal found both.

- **K27.** A quorum of `Missed` entries made a gap `no_result`, and `export` exited with 0. A valve outside that quorum could have claimed the cycle and failed. No recorded allocation bounded its water.
- **K100.** A power failure between a decision and its first stage uses the cycle, and no device states anything after its restart. The gap stayed `not_recorded`, so that period's export always exited with 3.

## Fix

One rule serves both: the ledger must know of each active valve that it had no grant. It knows that from the valve's `Missed` or `Unclaimed` entry, or from consecutive sequence numbers before and after the cycle. A valve that has skipped the cycle in that way also counts for the quorum. A silent one keeps the gap `not_recorded`.

## Test

`a_power_failure_in_the_binding_round_leaves_a_gap_only_if_a_valve_stays_silent` cuts the power at 12 times, with and without a valve that never returns.

## What remains

- K100 remains where under a quorum of the devices have valves. The others have no entries, and so no sequence to skip. An entry at each boot would send reports from every device after a blackout, when the radio is busiest.
- Outage water that a valve never reports is in no column. No device has any trace of it.
