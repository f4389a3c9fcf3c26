# A neighbor served the manifest only three times in an hour

Found by a model tester on running agents. A device with one neighbor started with an empty data directory for the fourth time in an hour, and got no chunk. Its status showed only `log_stalled`.

## Cause

The budget that bounds a corrupt neighbor's requests was kept across sessions.

## Fix

A new session renews the budget, once six airtimes of the served chunks have passed since it began.

## Test

`a_leaf_gets_the_manifest_after_each_loss_of_its_disk`, which was an expected failure. `endless_requests_get_a_bounded_number_of_chunks` keeps its bound.

## Rejected

A budget for each session would let a corrupt neighbor renew it at will, and a floor in bytes exceeds the bound of that test.

## Cost

A corrupt neighbor that also keeps reconnecting can take a sixth of a device's airtime, at background priority.
