# `write_directory` left another deployment's caps in force

Found by a model tester on real agents (`deployment_keeps_former_caps`).

**Evidence.** A user removed `caps=` from `from_irrigation` and wrote to the same directory. A share settled at 0.25 m³ instead of 2.

**Cause.** `write_directory` refuses a directory with a file that `plan` reads implicitly and that the deployment lacks. caps.csv became such a file without joining that list.

**Fix.** It is on the list. The file is refused and not deleted, since a person may have written it.

**Test.** `test_a_file_of_another_deployment_that_plan_would_read_is_refused[caps.csv]` fails without the fix.
