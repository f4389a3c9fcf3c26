# Restored allotments got another stage name, and began at 0

Found by a model tester on running agents (`restored_allotments_change_stage`). A workflow had gained a second allocation, and kept the stage `balance`. One plan lifted the allotments and never ran. The next restored them as
`allocation_balance`, and the abandoned plan's consent let the agent end `balance`.

**Cause.** The planner looked for the stage's name only in the previous plan.

**Fix.** It also looks among the states that an ancestor has ended: first for the allocation's own name, then for `balance`. The manifest does not record which allocation `balance` had. If another one takes it, the comparison with
the running manifest finds the usages that end, and the agent refuses the plan.

**Test.** `restored_allotments_keep_their_stage_beside_another_allocation` fails without the fix. The fix costs nothing.
