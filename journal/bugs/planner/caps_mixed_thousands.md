# One column used the point both to group digits and as a decimal mark

Found by a model tester on real agents.

**How it showed.** In a tab-delimited caps.csv in liters, `1.200.000` and `350.000` became 1,200 m³ and 0.35 m³.

**Cause.** Only a cell with a decimal mark counted as evidence about the marks.

**Fix.** A mark that occurs twice in a number makes every value with two readings of that mark ambiguous, so the file is refused. Only columns that are read count, since `192.168.100.200` is such a number too.

**Test.** `a_mark_that_groups_the_digits_of_one_number_is_not_decimal_in_another` failed before the fix. `plan` refuses the tester's file.

**Cost.** Such a file must be saved without thousands separators.
