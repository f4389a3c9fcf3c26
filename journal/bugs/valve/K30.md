# A report under a mistyped `claim_id` was billed as further water

A model tester found by reading (K30) that the agent took any unknown id for water without a claim.

## Fix

Such a report is a 422 `unknown_claim`, unless `age_s` declares it as outage water.

The scripts `old_boots_evict_new_reports` and `late_report_in_neither_ledger` report under unknown ids without `age_s`, so they now end in their set-up. Their entries have the results of adapted copies.

## Test

`a_round_in_place_of_a_cycle_or_a_unix_time_in_place_of_an_age_is_refused` and `a_restored_disk_neither_loses_nor_repeats_a_volume` in the simulator, and the invalid requests in `crates/nexmoor/tests/agent/claims.rs`.

## Cost

A claim that its agent loses with the disk can no longer be reported, and its grant stays `unconfirmed`.
