# A restart revived an expired input

Found by a model tester on running agents, as a regression of [the correction of unchecked dates](restart_freezes_wrong_input_date.md). A device stored a reading with a clock 15 s behind, and was off for longer than `max_input_age`. After its return, the reading counted for a whole `max_input_age`.

**Cause.** A date before that of the last checked input was replaced by the time of the boot, however small its error.

**Fix.** It becomes the nearest possible date. Only the date of an unset clock, which says nothing, becomes the time of the boot.

**Test.** The case "a slow clock that was set" of `only_an_impossible_date_changes`, which failed before.

**Cost.** If a clock was far behind and is set between the boots, its input is as old as the last checked one, and may expire early.

## Still open

A model tester met that cost on running agents (`known_issue_an_input_from_a_reset_clock_counts_if_the_clock_is_set_before_the_next_boot`). A device has a checked reading from 6:00, and stops.
It boots cut off with a clock that is reset to an earlier day, stores a reading, and stops. It boots again at 10:00.

| history | with `max_input_age = "1h"` |
| --- | --- |
| The boot between them was at 9:59. | The reading must count. |
| It was at 6:01. | It must not. |

Every disk, message and clock reading is the same in both. The rule before this fix was right in the first, and this one is right in the second.

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). The stored date no longer uses the device's clock.
