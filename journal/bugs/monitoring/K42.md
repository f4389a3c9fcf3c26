# `explain` showed the path of another round

Seen once by a model tester: a duration of 0.6 s beside a path of 4.5 s, in the cycle of a switch.

**Cause.** A switch or a restart empties the step log. The device then logged the steps of the next round under the same cycle. In the test, a cycle of 1.6 s had a path that began at 22 s.
I expected a second `Settled` that makes the cycle late, but that path ended without one, so my first test passed without the fix.

**Fix.** A device that has booted or switched after the input window logs nothing in that cycle. The cycle keeps the regions' duration, and may have no path.

**Test.** `a_switch_makes_no_finished_cycle_late_and_is_the_cause_of_a_late_one`. The false `log_stalled` of the same trial had been fixed before, and still has no test.
