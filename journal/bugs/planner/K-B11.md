# Devices that were sorted before the first plan take other rows

Known from [wells](../../decisions/wells.md).

**Why it stays.** Without a wells.csv, the order of nodes.csv is the only statement of which row is whose. A first plan has no earlier order to compare with. A sorted nodes.csv with one aquifer, and an unsorted one of a district
whose aquifer really has that order, are the same files. The order of recharge.csv is a hint, and gets a note, but that file may have any order. Later plans are checked, [also with an added device](replan_sort_and_add.md).
The matrix of `power_method` is taken by position in the same way.

**Test.** `known_issue_devices_that_were_sorted_before_the_first_plan_take_other_rows`, expected to fail.

**Closed.** The planner now refuses an order that other files contradict; see [refusing to guess](../../decisions/refusing-to-guess.md).
