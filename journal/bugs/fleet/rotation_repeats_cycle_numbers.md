# A late rotation after an unsubmitted plan repeated cycle numbers

Found by a model tester on running agents. A plan with a longer period and `rotate-key operator` were submitted together, at an agent that was cut off until that period had begun. Cycle numbers got a second binding round, which the ledger did not bill.

**Cause.** A rotation discards the used cycles of every manifest but its predecessor, since a thief may have chosen them. That predecessor had never run.

**Fix.** If the plan directory has archived the running manifest as an ancestor, the rotation keeps the cycles of that one. Agents then also [check](canceled_period_binds_twice.md) that it dates them correctly.

**Test.** `a_rotation_after_an_unsubmitted_plan_keeps_the_used_cycles_of_the_running_one` checks the signed manifest, since the late switch takes 5 minutes. It failed before, and the tester's script passes.

**Cost.** After a late switch, such a rotation waits for unused numbers like any other plan.

## If the unsubmitted plan runs after all

That fix exempted one digest, so the numbers still repeated if the mesh switched late to the predecessor, and then to the rotation.

**Fix.** In a mesh that has changed its schedule, a rotation exempts every archived ancestor from the running version on, or all of them if no agent answers (`Lineage::trusted_digests`).

**Test.** `a_rotation_keeps_the_used_cycles_of_every_ancestor_that_may_run` checks the signed manifest. On six running agents, two numbers were bound twice before the fix, and none with it.

**Cost.** 32 bytes of manifest for each such ancestor. Earlier builds of 0.4.0 cannot read a manifest that has any.
