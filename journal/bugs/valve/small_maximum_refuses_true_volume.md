# A small `max_m3` after an upgrade made the agent refuse a true volume

A model tester's lead, confirmed in a unit test. The limit of a report follows the highest `maximum` that the device has stated at a claim or a report. An earlier release has stored none, so after an upgrade only the latest reading counted.
With a `max_m3` of 0.001, a meter's 2.1 m³ under a grant of 2 got a 422. A plan that lowers `capacity_m3` between a claim and its report did the same.

## Fix

The remembered grants count as earlier maximums, and a report may always have ten times its own grant.

## Test

`a_small_maximum_after_an_upgrade_or_a_new_plan_refuses_no_volume_near_an_earlier_grant`.
