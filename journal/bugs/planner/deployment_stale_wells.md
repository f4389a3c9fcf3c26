# A deployment took over the wells.csv of an earlier one

Found by a model tester on real agents.

**How it showed.** One directory got a MODFLOW import and then a deployment from arrays. The heads were permuted: 6.0 m for 27.7 m.

**Cause.** `write_directory` left wells.csv, which `plan` reads if it exists. A workflow.toml stayed in the same way.

**Fix.** `write_directory` refuses a directory with either file, unless the deployment replaces it. It deletes nothing, since the file may be the user's.

**Test.** `test_a_file_of_another_deployment_that_plan_would_read_is_refused` failed before the fix. The tester's script is now refused.

**Cost.** A program that keeps its own file there must copy it in after the call.
