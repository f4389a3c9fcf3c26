# A batch on the reporter's own disk counted as its second copy

A model tester cut off a replica together with a collector, and then replaced the replica's disk (`only_copy_on_own_disk`). Three reports with `is_replicated` were lost, and `export` exited with 0.

## Cause

A sender excludes itself from the replicas, but a batch's sender is the collector. One copy suffices, and that was at the reporter.

## Fix

A transfer knows which replicas have acknowledged. The collector refuses a device that is the batch's sole replica, so its standby copy stays. A handover had the same mistake, and now keeps such a report and tries again after a period.

## Test

`a_batch_on_the_reporters_own_disk_is_no_second_copy`.
