# A release that exited at its start left no way to correct it

A model reviewer found it in the code. The check of a release binds no socket and runs no round, so one can pass it and then exit. Every start ran it again, and no channel was left.

**Fix.** A release is on probation until it has run for a period. The installed executable counts its starts, and every sixth runs the previous executable, which refuses the release and fetches a correction.

**Options.** Counting the starts for ever would also cover a later failure, but a wrong address or a second agent on the directory would then return a working device to an older executable. Falling back for good strands a device whose previous executable refuses the stored state, so the two alternate.

**Limits.** The executable that switches needs this rule, so it does not protect the upgrade from f040e541. [The installed one no longer does](old_launcher_has_no_probation.md). It does not help if the release has already written a state that the previous executable cannot read.

**Test.** `the_previous_executable_fetches_the_correction_of_a_release_that_exits_at_its_start`.
