# Repeated outage reports were billed twice once there were over 32

A model tester repeated 36 reports after their 202s, as the manual says (`repeated_outage_reports_billed_twice`). The ledger billed 36 m³ for 18.

## Cause

The agent kept 32 receipts. Each repetition was new to it, evicted the next receipt, and was dated to another cycle.

## Fix

Without a receipt, the agent looks the id up in its entries and its history of 35 days. Counting an id once in the ledger was rejected, since a client that reuses one would lose water in silence instead of getting a 409.

## Test

`outage_reports_that_are_repeated_after_their_receipts_are_gone_are_billed_once`.

## Cost

A report under a new id unpacks the history, which is up to 1 MiB.
