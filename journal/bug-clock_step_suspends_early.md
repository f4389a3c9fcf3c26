# A clock step turned an `absence_timeout` of an hour into 41 s

**Found by** a model tester, on running agents. After a power failure six of seven devices booted in 1970 and found the seventh missing. Once their clocks were set, it was suspended, and its acknowledged input dropped.

**Cause.** A decision holds the Unix second since which a device is missing, and the next proposal subtracted across the step. A step back likewise ended a suspension.

**Fix.** Each cycle has a round, so a gap of more than a period and four round timeouts since the previous one is a step, or an outage of the whole mesh. It counts as one round timeout. A suspended device stays so until it is heard.

**Test.** `a_step_of_all_clocks_neither_shortens_nor_ends_an_absence_timeout`, with and without a restart of every device. It failed before.

**Cost.** The time for which the mesh decides no round no longer counts toward the timeout.

## Still open

A forward step that leaves a shorter gap looks like the next cycle, and shortens the timeout by its length, so by about a period at most
(`known_issue_a_step_of_half_a_period_does_not_shorten_an_absence_timeout`). A proposer that has kept running could measure it on its monotonic clock, and state it for the root to check. That was designed, and not built for lack of time.
