# Editing a reset's offset could skip or repeat that reset

Found by a model tester, by reading, for a change to daylight saving time. If the switch fell between the former and the new time, an allotment had no reset that day, or two.

**Cause.** The stored cycle was assigned to a period by the new recurrence, although its usage had followed the former one.

**Fix.** The first device of each group stores the recurrence of the usage. If only the offset differs, each former period has the number of the nearest new one, and the usage resets when that number grows.

**Tests.** `an_edited_offset_neither_skips_nor_repeats_a_reset` and `a_former_offset_numbers_its_periods_as_the_nearest_present_ones`.

**Cost.** One constant element for each group. It is sent only after such an edit.
