# The MODFLOW importer failed on named and unnamed packages

**Found by** a model tester.

**Symptom.** With one named and one unnamed WEL package, the import failed with "BMI Error, unknown variable".

**Cause.** The importer looked packages up under the names that flopy had assigned, which differ from those of MODFLOW.

**Fix.** The worker lists the boundary packages from the library's own variables. See [the dropped period](modflow_period_dropped.md), also for the cost.

**Test.** `test_the_pumping_of_named_and_unnamed_packages_is_replaced` in python/tests/test_modflow_files.py, which failed before the fix. The script of the tester passes with and without its trigger.
