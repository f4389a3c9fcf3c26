# Heads settled for the wrong period

Known from the manual of 0.3.0.

**Symptom.** A manifest with a new `period` applies from its switch, minutes before that period starts. Its aquifer read the old cycles' volumes as the wrong rate.

**Fix.** The stage holds the `period_s` that its files state, and converts each round's volumes from the length of its cycle ([details](../../decisions/modflow-import.md#a-new-period)). Every imported aquifer states it.

**Test.** `the_volume_of_a_cycle_is_converted_to_the_period_of_the_system` in nexmoor-processors, which was written after the fix, and `the_period_that_a_file_states_reaches_the_stage`.

**Files that state no period.** No fix is possible. The same numbers are a valid aquifer for every period, and `linear_solve` also takes systems whose terms are no volumes, so the planner can neither refuse nor convert them.
They are volumes per cycle by definition. A column `period_s` gives such a file the check and the conversion.

**Cost.** None.
