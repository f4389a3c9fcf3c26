# The MODFLOW importer overwrote the model's results

**Found by** a model tester.

**Symptom.** An import replaced observation and solver output files that had absolute paths. A relative output in a subdirectory made it fail.

**Cause.** Only the listing and OC were removed from the copy.

**Fix.** Every `FILEOUT` and `LIST` of every file names a new file in the copy. Inputs with absolute paths are copied too, since MODFLOW writes the binary grid file beside its input. See [the dropped period](modflow_period_dropped.md), also for the cost.

**Test.** `test_no_output_with_an_absolute_path_is_written` in python/tests/test_modflow_files.py, which failed before the fix. The script of the tester passes with and without its trigger.
