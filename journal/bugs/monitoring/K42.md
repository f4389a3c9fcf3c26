# `explain` showed the path of another round

Seen once by a model tester: a duration of 0.6 s beside a path of 4.5 s, in the cycle of a switch. Such a path makes a finished cycle late.

**Cause.** A switch or a restart empties the step log. The device then logged `Settled` again, at the time at which it got the result anew.

**Fix.** A device that has booted or switched after the input window logs nothing in that cycle. The cycle keeps the regions' duration, and may have no path.

**Test.** `a_switch_makes_no_finished_cycle_late_and_is_the_cause_of_a_late_one`. The false `log_stalled` of the same trial had been fixed before, and still has no test.
