# A neighbor serves the manifest only three times in an hour (open)

Found by a model tester on running agents. A device with one neighbor started with an empty data directory for the fourth time in an hour, and got no chunk. Its status showed only `log_stalled`.

## Cause

The budget that bounds a corrupt neighbor's requests is kept across sessions. A restart of the serving agent renews it.

## Test

`known_issue_a_leaf_gets_the_manifest_only_three_times_in_an_hour` in `crates/nexmoor-testbed/tests/simulation/fleet/changes.rs`.

## Why it is open

No fix was tried. A budget for each session would let a corrupt neighbor renew it at will, and a floor in bytes exceeds the bound of `endless_requests_get_a_bounded_number_of_chunks`.
