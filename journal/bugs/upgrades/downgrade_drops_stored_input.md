# An earlier build of 0.4.0 takes a newer state for damage

Found by a model tester on running agents. With `max_input_age`, a device that was rolled back to 821a470 reported a failed checksum, and lost an input that had a 202.

**Cause.** Fixes have added optional fields to state format 4, which that build cannot decode.

**Why it stays.** The error is in the earlier build. A higher version would make it refuse the file, but each format has [one new version](../../decisions/formats-of-0.4.md) in this release. No rollback is promised, and 0.3.0 refuses the file. There is no test, since it needs the earlier build.

**Closed.** The state has version 5, which earlier builds refuse, and an intact state that does not decode now stops the agent. See [Format versions](../../decisions/format-versions.md).
