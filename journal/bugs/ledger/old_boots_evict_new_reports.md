# Reports of old boots made a replica evict new ones

A model tester restarted three devices 3,000 times, and then stopped the recorder for 150 s (`old_boots_evict_new_reports`). 184 of 450 deliveries had a wrong volume in their cycle.

## Cause

The last report of each boot held its total, so it never expired and was evicted last. Those filled the replica.

## Fix

No report is special any more, since the device's history has replaced the totals. A full replica drops the oldest report of the device that uses most. A recorder lists only what has arrived since its ledger last had everything.

## Test

`a_full_replica_drops_its_oldest_reports_whatever_their_boots` in `delivery/tests.rs` fills a replica with 4,000 boots. `the_reports_of_many_boots_and_those_after_them_are_billed_in_their_cycles` follows the script's steps with accepted reports, from the agent to the export.
The script fills the replicas with reports under unknown ids and without `age_s`, which are [now refused](../valve/K30.md), so it ends in its set-up. With `age_s = 0` in that one call, 0 of 450 deliveries were wrong, with and without its trigger.

## Cost

A replica's reports have a log of their own, of up to 2 MiB.
