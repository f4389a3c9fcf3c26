# The root endorsed backward steps of a false length

A model found it by reading, as a regression of [deciding backward steps](undone_clock_step_extends_input.md#backward-steps).
In simulation, root members endorsed a backward step of 4 s after one of 7,200 s, and also with correct clocks. By reading, the first keeps expired inputs for two hours, and 16 repetitions of the second expire recent ones.

**Cause.** A member checked only an upper bound, and its tolerance exceeded the minimum length of a step.

**Fix.** A member endorses a backward step only if its own mesh time has gone back by over half the minimum, and by about that length.
The step may be two round timeouts shorter, since a restarted proposer learns of the log's time that late (`a_root_endorses_the_backward_step_of_a_restarted_proposer`).

**Tests.** `a_root_endorses_a_backward_step_only_with_its_measured_length` and `a_root_endorses_no_backward_step_of_correct_clocks`, which failed before. The corrupt proposer ran only in simulation. A model tester's three scenarios of steps still pass on running agents.

**Cost.** By reading, a step that too few members have measured is discarded after the proposer's timeouts, which delays that round.

**Still open,** by reading. A corrupt proposer can propose an ordinary round in place of a step, which then goes unmeasured. And a forward step is checked only against the log's time, which a corrupt proposer can state up to a round timeout early in each of the log's 16 steps.

## A step was decided twice

**Cause.** The measurement restarted only when the log's time changed. A backward step that ended in the very second of the log's time was thus proposed again, by an honest proposer too, and expired an absent device's input early.

**Fix.** Every decided backward step restarts the measurement.

**Test.** `a_backward_step_to_the_time_of_the_log_is_decided_once`, which failed before. It ran only in simulation.

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). A proposer states no step any more, and signers check the times that remain (`clocks::false_times`).
