# The correction of a backward step expired recent inputs

Found by a model tester on running agents, as a regression of [deciding backward steps](undone_clock_step_extends_input.md#backward-steps). All clocks were two hours behind for 30 s while the first proposer was paused.
With `max_input_age = "1h"`, later rounds then counted 6 of 9 inputs that were a minute old. A correction during the step's own round did the same without a pause.

**Cause.** A proposer that learned of the backward step only after its correction kept its offset from before both. It measured no step, so the log kept only the backward one.

**Fix.** It moves its offset by the decided steps, and so measures the correction.

**Test.** `a_proposer_that_pauses_across_a_backward_step_and_its_correction_expires_no_input`, which failed before. Both of the tester's scripts pass.

**Cost.** One round for that correction.

**Failed attempt.** Deciding only the backward steps that undo a forward one passed this test, also with a restart. It failed four others, since inputs again had wrong ages after a plain backward step.

**Still open.** A proposer that restarts across the correction cannot tell it from an outage, as for any forward step. The inputs of absent and restarted devices then age by the step, until they are submitted again.
Before backward steps were decided, the two steps canceled, but expired inputs counted for as long as the clocks were behind. `known_issue_a_proposer_that_restarts_across_the_correction_of_a_backward_step_expires_inputs` is expected to fail.

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). The backward step expires the earlier inputs whether or not the proposer restarts, and answers list them.
