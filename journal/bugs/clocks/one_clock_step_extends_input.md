# One device's clock step kept its input from expiring

**Found by** a model tester, on six running agents with `max_input_age = "30s"`. A leaf was cut off and stored a reading. Its clock stepped a year ahead and back, and its agent restarted. The reading counted at an age of 108 s.

**Cause.** The device dated its input again by the wrong clock, and did not mark that date as unchecked. Only a poll lowers a date, and the next boot trusted it.

**Fix.** A later date by an unchecked time is marked like that of a new input, so [the next boot corrects it](restart_freezes_wrong_input_date.md).

**Test.** `an_input_that_an_unchecked_step_has_dated_again_expires_after_a_restart`, which fails without the fix. The tester's scenario passes on running agents.

**Cost.** One more write once the time is checked. The corrected date is that of the boot, so the input can count for one `max_input_age` from then.
