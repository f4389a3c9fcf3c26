# A clock step expired an input that no round had held

**Found by** a model tester, on seven running agents with `max_input_age = "1h"`. A device stored a reading in the window and died or restarted, and all clocks stepped two hours forward before the round.
The reading replaced the device's acknowledged input, and did not count.

**Cause.** The record entered the table after the step's round, and a step applied only to inputs of earlier rounds.

**Fix.** A date enters the table moved past the decided steps that followed it. A record states when its device has last dated the input again, so that no step is discounted twice. That time uses a reserved field.

**Tests.** `a_step_keeps_an_input_that_no_round_has_held`, which failed before, and `an_input_that_enters_the_table_after_a_step_expires_by_its_true_age`.
On the seven agents, the round counted 6 inputs before the fix and 7 after it, with a dead and with a restarted device.

**Cost.** By reading, if a step is shorter than the wait for its round, a reading from that wait may count longer by the step.
Site members of an earlier build compute another table for such a record. In 2 of 4 mixed meshes of seven agents, no cycle was bound until that device's next reading. Without such a record, all 4 bound it on time.
