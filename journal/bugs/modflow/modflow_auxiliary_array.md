# The MODFLOW importer lost a recharge multiplier

**Found by** a model tester.

**Symptom.** If a later period gave only the second of two auxiliary arrays, heads settled 2.2 m off.

**Cause.** The round trip through flopy lost the array's name, so its values went to the first variable.

**Fix.** MODFLOW reads a copy of the original file. See [the dropped period](modflow_period_dropped.md), also for the cost.

**Test.** The case `second_auxiliary_array` in python/tests/test_modflow_files.py, which failed before the fix. The script of the tester passes with and without its trigger.
