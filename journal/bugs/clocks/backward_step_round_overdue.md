# A backward step of the clocks made every answer overdue

Found by a model tester on running agents. With default settings, all clocks stepped back by 5 s after the binding round. Every answer became `round_overdue` for the rest of the cycle, and the status advised a new epoch.

**Cause.** A device dates its latest outcome by the current mesh time. After the step that date preceded the window's end, so it expected the cycle's round again.

**Fix.** A device expects no scheduled round for the cycle whose binding outcome it holds.

**Limit.** After a step back by more than a period, the repeated cycles have no round, and their answers are overdue.

**Test.** `a_backward_step_after_the_binding_round_makes_no_round_overdue`, which failed before.

**Cost.** None.
