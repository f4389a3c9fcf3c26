# Settings were refused for a workflow that `write_directory` had saved

A model tester noted it as a lead. `Deployment.from_workflow` with the text of such a workflow.toml and further `settings` failed with "line 6: duplicate key". Nothing was planned, so no answer was wrong.

**Cause.** [The fix that stores the settings](write_directory_drops_settings.md) always appended a table `[overrides]`.

**Fix.** The settings are merged into that table where it is the last one, and take precedence. A text that has it elsewhere still gets the planner's error, with the line.

**Test.** `test_settings_are_merged_into_the_overrides_of_a_written_workflow`, which runs `nexmoor plan` and failed before.

**Cost.** None.
