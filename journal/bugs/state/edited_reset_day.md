# A reset that a plan moved into another month refilled the allotment twice, or never

Found by a model tester, on real agents under a shifted clock. A plan edits `yearly 02-28 23:58` to `yearly 03-01`, or `monthly 28` to `monthly 1`, between the two times. The balance returned to its full value at both. With the reverse edit, the year's reset was skipped. Both were `settled`, under "state: continues".

**Cause.** The stored code of a recurrence hashed the month of a yearly reset as part of its length, so another month passed for another kind of recurrence. For months, the former periods were also numbered by their own month, and not by the nearest present reset, as they were for seconds.

**Fix.** The code holds the month beside the offset. Every kind of recurrence numbers a former period as the present one that starts nearest to it, measured in mean months.

**Test.** `a_reset_that_moves_across_the_end_of_a_month_or_a_year_happens_once`.
