# Python's `simulate` ignored a `period` in the settings

Found by a model tester, as a regression of [writing the settings](../planner/write_directory_drops_settings.md). It simulated the default schedule, where it had refused the setting.

**Cause.** The simulator checked only the options `--set`, and the settings had moved into workflow.toml.

**Fix.** It checks both.

**Test.** `test_simulate_refuses_a_period_in_the_settings`. Only the tester's script was seen to fail before.

**Cost.** None.
