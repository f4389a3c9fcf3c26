# A restart revived an expired input

Found by a model tester on running agents, as a regression of [the correction of unchecked dates](bug-restart_freezes_wrong_input_date.md). A device stored a reading with a clock 15 s behind, and was off for longer than `max_input_age`. After its return, the reading counted for a whole `max_input_age`.

**Cause.** A date before that of the last checked input was replaced by the time of the boot, however small its error.

**Fix.** It becomes the nearest possible date. Only the date of an unset clock, which says nothing, becomes the time of the boot.

**Test.** The case "a slow clock that was set" of `only_an_impossible_date_changes`, which failed before.

**Cost.** If a clock was far behind and is set between the boots, its input is as old as the last checked one, and may expire early.
