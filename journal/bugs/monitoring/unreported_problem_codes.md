# The office never heard of a device whose archive files cannot be written

Found by a model tester, on real agents with a nearly full disk. The device's own status listed `archive_unwritable`, but `status --device` exited with 0 and no alert fired.

**Cause.** A health report carries only the codes of a list, and three problems had been added without an entry there: `archive_unwritable`, `message_too_long` and `command_refused`. I compared every code of the agent with the list. The others that it omits concern the whole mesh or a link, which the report has elsewhere.

**Fix.** The list has all three.

**Test.** `an_archive_that_fails_or_blocks_delays_no_round` now reads the health report too.
