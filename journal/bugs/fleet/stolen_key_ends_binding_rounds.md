# A thief of the operator key could end binding rounds for good

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** After a thief's epoch with a clock ten years ahead, neither a rotation nor a further epoch brought a binding round.

**Cause.** As with [a planner's wrong clock](../clocks/epoch_planner_clock.md). Without that, a thief could still use up the future by a long period, or by cycle numbers that the operator's manifest reads as later times.

**Fix.** A rotation of the operator key names the manifest that it was planned from. If the checkpoint comes from any other manifest of an earlier key, its used cycles are replaced by the cycles up to the succession.

**Rejected.** Dropping the future cycles at every rotation and epoch. After the council's clocks have jumped ahead and back, a future cycle has had its binding round, and would get a second.

**Test.** `a_rotation_frees_the_cycles_that_a_stolen_key_has_used`.

**Cost.** One digest in the manifest. A rotation whose predecessor never ran also resets, so it has no binding round in the cycle of its switch, and forgets cycles that wrong clocks have bound in advance.
