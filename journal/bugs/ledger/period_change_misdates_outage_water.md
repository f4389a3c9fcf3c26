# A cut-off device dated its water under a former period

A model tester tripled the period while a device was cut off (`period_change_misdates_outage_water`). Its outage water was billed in future cycles, which its agent then refused to grant.

## Cause

An entry had only a cycle number, which the device took from its outdated schedule.

## Fix

Each entry has its time. The recorder converts that of outage water and of missed cycles under its own schedule, and stores which manifest that was, so `verify` repeats it. The agent compares the time of outage water with the cycle that is claimed.

Renumbering the entries at the device's switch was rejected: a replica on the cut-off side may already hold the former number, and the water would count twice.

## Test

`outage_water_is_billed_by_its_time_after_a_change_of_period_and_blocks_no_later_claim` in `crates/nexmoor-ledger/tests/ledger/reports.rs`. The script passes with and without its trigger.

## Cost

About 8 bytes for each batch. A wrong clock still misdates outage water (K26).
