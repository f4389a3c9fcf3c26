# A late rotation after an unsubmitted plan repeated cycle numbers

Found by a model tester on running agents. A plan with a longer period and `rotate-key operator` were submitted together, at an agent that was cut off until that period had begun. Cycle numbers got a second binding round, which the ledger did not bill.

**Cause.** A rotation discards the used cycles of every manifest but its predecessor, since a thief may have chosen them. That predecessor had never run.

**Fix.** If the plan directory has archived the running manifest as an ancestor, the rotation keeps the cycles of that one. Agents then also [check](bug-canceled_period_binds_twice.md) that it dates them correctly.

**Test.** `a_rotation_after_an_unsubmitted_plan_keeps_the_used_cycles_of_the_running_one` checks the signed manifest, since the late switch takes 5 minutes. It failed before, and the tester's script passes.

**Limit.** A manifest exempts one digest. If the predecessor runs after all, its cycles are replaced by all up to the current one, which repeats a number only if that switch was late too.

**Cost.** After a late switch, such a rotation waits for unused numbers like any other plan.
