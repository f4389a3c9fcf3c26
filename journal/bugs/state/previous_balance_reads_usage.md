# `previous.balance` read the usage at one device of a group, and 0 at the others

Found by a model tester on running agents (`previous_balance_reads_usage`). With `curtail` by `previous.balance` and 959 m³ left, ten of twelve devices got a settled share of 0. With the stage that caps.csv adds, the plan was refused for an unknown stage.

**Cause.** The operand returned the stage's elements, which are each region's usage at one device. The workflow's names were checked before caps.csv added its stage.

**Fix.** If a stage reads them, each device also stores its balances of the last binding round. They begin at the allotment less `used_m3`. The planner checks that name once the stage exists.

**Tests.** `the_previous_balance_is_each_devices_last_binding_balance` and `curtailment_may_read_the_balances_that_caps_add`.

**Cost.** One element for each device and group, only in such a workflow.
