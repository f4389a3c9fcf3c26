# A device in a group without a contributor never settled

Found by a model tester on real agents (`repeater_never_settles_with_groups`).

**Evidence.** With `mean_moisture.group_by=farm`, a repeater without a farm and the devices of a suspended farm were `no_contributors`, with empty `groups`, and `waiting_for_upstream` in the later stages. `status` at the repeater always exited with 3, and a claim at the suspended farm ended in a 504 instead of a grant of 0.

**Cause.** `GroupedReducer::evaluate` failed at a device whose group has no contributor. Such a device has no input itself, so no later stage reads that value, but a partial upstream answer holds them all back.

**Fix.** The value there is settled and empty, as an allotment's is at a device in no group. The stored `previous` value already skips an empty one. It takes `numerics_version` 3, so that a ledger derives the rows of earlier cycles as they were recorded.

Passing the later stages only in the labels was the alternative. The ledger would have needed the same exception, and the repeater would have stayed partial for ever.

**Test.** `a_device_in_a_group_without_a_contributor_settles_with_the_other_groups` fails without the fix.
