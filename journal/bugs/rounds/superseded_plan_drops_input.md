# A plan under which no round was decided erased an acknowledged input

**Found by** a model tester on 12 real agents, in 4 of 4 runs.

**Symptom.** Version 2 had a mistaken limit, and version 3 corrected it before the switch. One device restarted in between, so it alone ran version 2. Under version 3 the mean settled on 11 contributors, and no list named the twelfth.

**Cause.** At its own switch, the device removed the refused values from its disk and kept their id. Its next record read as a withdrawal, and replaced the intact input in the table.

**Closed.** The disk keeps the submitted values until the next submission (`a_plan_under_which_no_round_is_decided_erases_no_input`). That test also covers an added field, and an input that no table holds yet. See [No input is dropped or guessed in silence](../../decisions/input-losses.md).
