# `plan` refused large aquifers that were running

A model tester planned 19,000 rows for 40 devices with f040e541, and upgraded (`large_model_upgrade.py`). The mesh ran on, but `plan` refused even the replacement of a device. At 20,000 rows, its advice to lower `region_size` led to another refusal.

**Cause.** The [check of the tables](../state/large_aquifer_stops_rounds.md) had margins below the real limits: 250,000 of an item's 256,000 bytes, and 768 KiB of the state's 1 MiB. Its sample also takes more bits than smooth heads. And in a small mesh, one member stores nearly all regions, however many there are.

| option | result |
| --- | --- |
| Use a smaller sample, or only warn. | The size depends on the heads, so some accepted meshes would stop again. |
| Double the stored state. | Every device would have to reserve 6 MiB more of its disk. |
| **Raise the item's limit to 352,000 bytes, and check only the member.** | Chosen. Whatever a member can store, it can send. |

**Fix.** A member may store 900,000 bytes, about 20,000 rows. A plan that enlarges the previous one's tables by at most 2% may use the whole 1 MiB.
The refusal states the share of the rows that fits. It names a lower `region_size` only if a trial plan with that one fits.

**Cost.** Incomplete items may take 96 kB more memory. A refusal takes up to three further plans.

**Left.** The planner counts three tables for a backup too, which may be one too many. So f040e541 may run a few meshes of several regions that are still refused.

**Tests.** `the_planner_refuses_a_state_that_exceeds_a_disk_and_each_of_its_remedies_works` and `a_plan_may_keep_the_size_of_tables_that_fit_only_without_the_reserve`.
The tester's script now passes, and so does a new plan for 48 agents with 20,000 rows. No test of the suite runs a table of that size.
