# Saved clocks backdated a stored input

Found by a model tester on eight running agents, as a regression of [the correction of unchecked dates](restart_freezes_wrong_input_date.md). One of two isolated neighbors stored a reading with a correct clock, and both rebooted with saved clocks. The binding round omitted the reading at a true age of 40 s, with `max_input_age = "80s"`.

**Cause.** An input skipped the check of the time in the cycle that the log binds next. Saved clocks show that cycle, so their time replaced the correct date.

**Fix.** A date that would change waits for the check in that cycle too. If a roll call or the timeout ends the wait, a device whose clock has gone back since the reading does not lower the date.

**Test.** `saved_clocks_do_not_backdate_the_input_of_an_earlier_boot`, which failed before. The tester's scenario passes on running agents.

**Cost.** By reading, a future date stays if its clock was set between the boots and no poll has a result during the wait.
