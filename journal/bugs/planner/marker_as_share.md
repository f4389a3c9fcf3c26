# A dash as an observer's share made it pump

Found by a model tester who read the parser.

**How it showed.** `-` in the column `share` of wells.csv became 1, with a note that the cell was empty.

**Cause.** A marker counted as an empty cell, whose default is 1. Spreadsheets also print 0 as a dash.

**Fix.** A marker is refused as a share. An empty cell is still 1.

**Test.** `a_missing_value_marker_is_no_share` failed before the fix.

**Cost.** A file that meant 1 by a marker must say so.
