# A second allocation stage refilled every allotment of the first

Found by a model tester on running agents (`second_allocation_refills_allotment`). The stage `balance` became `allocation_balance`, and a farm with an exhausted allotment of 20 m³ got another 20.

**Cause.** The planner derived the stage's name from the number of allocations, and the name identifies the state.

**Fix.** An allocation's balances keep the name that they have in the previous plan. Any other end of a state [needs consent](../../decisions/plan-descent.md).
`--set balance.state_version` went to the last allocation, which would now have reset the wrong stage, so `--set` names each stage of balances by its own name.

**Test.** `the_balances_keep_their_stage_beside_another_allocation`.

**Cost.** With several stages of balances, `--set balance.KEY` is refused unless one has that name.
