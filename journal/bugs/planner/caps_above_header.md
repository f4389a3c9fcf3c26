# Rows above the chosen header vanished

Found by a model tester. caps.csv was two exports, or had been sorted with its header, and a farm took six times its cap.

**Cause.** The header is the row that matches the most columns, and every earlier row was dropped as a title, without a note.

**Fix.** In every CSV file, a row above the header that could be data is refused: its required cells are numbers and names, or, in a table without numbers, devices. Every title row and repeated header gets a note.
A device of nodes.csv above its header was already refused through its links. A row of caps.csv that starts with `#` was applied as a cap, and is now refused.

**Not chosen.** Taking the first row with all required columns would make a title such as "Device" the header of nodes.csv.

**Tests.** `a_data_row_above_the_header_is_refused_and_other_skipped_rows_are_noted`, `a_row_that_looks_like_a_comment_sets_no_cap`, in `nexmoor-plan/tests/planner/ambiguities.rs`.

**Cost.** None.
