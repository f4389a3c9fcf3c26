# The MODFLOW importer hung on a list without rows

**Found by** a model tester.

**Symptom.** `import_model` never returned if an `OPEN/CLOSE` list held only a comment.

**Cause.** The loop in which flopy skips comments does not stop at the end of the file.

**Fix.** MODFLOW reads a copy of the original file. See [the dropped period](modflow_period_dropped.md), also for the cost.

**Test.** The case `list_without_rows` in python/tests/test_modflow_files.py, which had not ended after 60 s before the fix. The script of the tester passes with and without its trigger.
