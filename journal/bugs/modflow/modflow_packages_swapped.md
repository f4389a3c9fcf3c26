# The MODFLOW importer exchanged two unnamed packages

**Found by** a model tester.

**Symptom.** If MVR referred to unnamed packages by their default names, such as `WEL-2`, heads settled up to 4.6 m off.

**Cause.** flopy wrote the packages of one type in reverse order, and MODFLOW numbers them in order.

**Fix.** The name file keeps its order, and the added wells come last. See [the dropped period](modflow_period_dropped.md), also for the cost.

**Test.** The case `unnamed_packages_with_mover` in python/tests/test_modflow_files.py, which failed before the fix. The script of the tester passes with and without its trigger.
