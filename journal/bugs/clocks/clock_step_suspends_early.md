# A clock step turned an `absence_timeout` of an hour into 41 s

**Found by** a model tester, on running agents. After a power failure six of seven devices booted in 1970 and found the seventh missing. Once their clocks were set, it was suspended, and its acknowledged input dropped.

**Cause.** A decision holds the Unix second since which a device is missing, and the next proposal subtracted across the step. A step back likewise ended a suspension.

**Fix.** Each cycle has a round, so a gap of more than a period and four round timeouts since the previous one is a step, or an outage of the whole mesh. It counts as one round timeout. A suspended device stays so until it is heard.

**Test.** `a_step_of_all_clocks_neither_shortens_nor_ends_an_absence_timeout`, with and without a restart of every device. It failed before.

**Cost.** The time for which the mesh decides no round no longer counts toward the timeout.

## Shorter steps

A forward step that leaves a shorter gap looks like the next cycle, and shortened the timeout by its length. Now [the log decides a measured step](boot_in_1970_expires_fresh_input.md#the-input-of-an-absent-device), and moves the start of each absence past it
(`a_step_of_half_a_period_does_not_shorten_an_absence_timeout`, which failed before). On seven running agents, a step of 50 s ended a timeout of 100 s after 53 s before the fix, and after 104 s with it.

## Still open

A short step that the proposer has not measured, since it was restarting, still shortens the timeout by about a period at most.

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). An absence counts only monotonic time (`a_short_step_during_a_restart_does_not_shorten_an_absence_timeout`).
