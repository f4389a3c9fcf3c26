# `nexmoor check` failed a correct run with a suspended device

Found by a model tester on 8 processes. It reported a missed cycle and exited with 3, although every device had settled that cycle's binding round.

**Cause.** A cycle counted as settled only on a round with each running device's last input. No round has that of a suspended device.

**Fix.** The input of a device that the scenario keeps suspended until the cycle's end is not required. The safety rules are unchanged.

**Failed attempt.** Treating it like an excluded device, whose round has a record without an input, did not pass the test.

**Test.** `a_cycle_is_not_missed_for_the_input_of_a_suspended_device`, which failed before. It also shows that a suspension which outlasts its order still misses the cycle.

**Cost.** None.
