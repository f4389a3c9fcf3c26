# A clock step expires an input that no round has held

**Open. Found by** a model tester, on seven running agents with `max_input_age = "1h"`. A device stored a reading in the window and died or restarted, and all clocks stepped two hours forward before the round.
The reading replaced the device's acknowledged input, and did not count.

**Cause.** By reading: the record enters the table after the step's round, and a step applies only to inputs of earlier rounds.

**Why it is open.** An entry does not say whether its date precedes the step. Applying the step to later rounds would discount it twice from an input that its device has dated again. No fix was run.

**Test.** `known_issue_a_step_keeps_an_input_that_no_round_has_held`.
