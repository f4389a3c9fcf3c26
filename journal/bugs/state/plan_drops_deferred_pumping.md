# A plan dropped the deferred pumping of shared wells

A model tester let a cycle defer its pumping, and corrected the valid range in a plan that also added a device (`plan_drops_deferred_pumping.py`). The heads settled 2.5e-4 from the exact ones, under a bound of 3.8e-7.

**Cause.** The deferred term of an appended row had its device's name and its position as its key. A plan reassigns the rows, and the migration drops each key without a successor.

**Fix.** From numerics version 3 on, the key is the well's own row, where the term has the same effect. The migration sums the terms of one row. [The former keys](upgrade_drops_deferred_pumping.md) are translated.

**Test.** `fleet::state::recovery::a_plan_that_moves_rows_keeps_their_deferred_pumping`.
