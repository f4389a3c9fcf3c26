# An undone clock step extended an input's life

Found by a model tester on eight running agents, as a regression of [moving dates past decided steps](bug-clock_step_expires_pending_input.md). A device stored a reading and stopped. All clocks stepped one hour forward and back, and the device returned. Its reading counted at an age of 106 s, with `max_input_age = "60s"`.

**Cause.** The log drops an undone step only with the next decision, so the table of that round still moved new dates past it.

**Fix.** A batch applies only the steps that are in force at its `closed_ms`, which all its signers share.

**Test.** `an_undone_step_is_not_discounted_from_an_input_that_enters_the_table`, which failed before. The tester's scenario passes on running agents.

**Cost.** By reading, a leader that states too early a time lets a step count toward the age of its batch's inputs.
Also by reading, a date that enters the table between the two steps stays moved, like that of a reading from that time, unless its boot dates it again.
