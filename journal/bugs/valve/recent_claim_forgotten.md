# A repeated report was billed twice, since idle cycles displaced its claim

A model tester's valve claimed every fourth cycle, and repeated the report of its 15th latest claim (`recent_claim_forgotten`). The ledger billed it again, and the current cycle was refused.

## Cause

The agent recognized repetitions among its latest 64 entries of any kind, and each idle cycle adds one.

## Fix

It keeps the latest 32 claims, and the latest 32 reports of outage water, in a list of their own. An older claim is [refused](K30.md).

## Test

`the_latest_32_claims_are_remembered_among_any_other_entries_and_an_older_one_is_refused` in `delivery/tests.rs`. The script passes with and without its trigger.

## Cost

Up to 2 kB of stored state, in place of those entries.
