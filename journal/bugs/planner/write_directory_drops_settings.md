# `write_directory` omitted the settings

Found by a model tester on running agents. With `period = "1h"` and another cost function, `LocalMesh` followed the settings. The mesh that was planned from the written directory had the defaults, so it handed out the quota 12 times as often.

**Cause.** `LocalMesh` and `simulate` passed the settings as `--set` options. The files never had them.

**Fix.** They are written as the table `[overrides]` of workflow.toml, which the planner applies like `--set`. `LocalMesh` and `simulate` use the same file. A later call replaces a workflow.toml that has only that table.

**Rejected.** Editing the workflow in Python needs a TOML writer, a copy of the built-in workflow and a second implementation of `--set`. Refusing settings would break programs that follow the manual.

**Test.** `test_a_written_directory_has_the_settings`, which failed before.

**Cost.** workflow.toml has one more optional table, which 0.3.0 refuses. The undocumented `format_options` is gone.
