# Inputs of 0.1.0 expire early under a new `max_input_age`

Found by a model tester on running agents. After an upgrade from 0.1.0, a plan with `max_input_age = "2m"` expired five of six inputs that were 27 s old.

**Cause.** Release 0.1.0 stored the time of its boot, and none for the input. The migration takes the boot's, which is the earliest possible one.

**Why no fix is possible.** One agent takes its only input just after its boot, and another a day later, just before the upgrade. Their stored states hold the same times. The first input must expire, and the second must count.
The files' modification times do not help, since every round rewrote the state. The time of the upgrade would count readings that are older than the operator allows.

CHANGELOG.md has the upgrade step. There is no test, since none could state the right age.

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). The time of the boot is the earliest possible date, and answers list the input once it has expired.
