# A cycle without a result hid a silent valve (K27)

A review of the journal found this. A quorum of `Missed` entries made a gap `no_result`, and `export` exited with 0. A valve outside that quorum could have claimed the cycle and failed. No recorded allocation bounded its water, so the true volume could exceed `delivered + unconfirmed`.

## Fix

The ledger must know of each valve of the three cycles before that it had no grant. It knows that from the valve's `Missed` or `Unclaimed` entry, or from consecutive sequence numbers before and after the cycle. A silent valve keeps the gap `not_recorded`.

## Test

`a_cycle_without_a_result_is_not_recorded_while_a_valve_is_silent_about_it`.

## What remains

Outage water that a valve never reports is in no column. No device has any trace of it. Nor is a valve's first claim, if it fails in such a cycle.

## K100 does not reproduce

That row says that a power failure between a decision and its first stage leaves a `not_recorded` gap for good. A rule for it was written first, which counted skipped sequence numbers for the quorum. Its test then found no gap to close, at 24 times of the failure, down to 6 ms apart.
Before the decision, the cycle is `no_round`. After it, the restarted mesh finishes the round, and the ledger records it. The rule was removed, and `a_power_failure_in_the_binding_round_leaves_no_unexplained_gap` remains.
