# The planner refused a column that the workflow read

Found by a model tester (`own_initial_heads_refused`). A stage set `initial` to the column `initial_head_m` of recharge.csv, for curtailment on a steady aquifer or beside a scalar `storage`. The fix of
[storage_heading_drops_transient](storage_heading_drops_transient.md) refused that file, which release f040e541 had planned.

**Cause and fix.** The file's reader assumed that nothing else reads the column. The refusal now applies only to a stage without its own `initial`.

**Test.** `a_stage_may_read_the_initial_heads_by_its_own_setting` fails without the fix.
