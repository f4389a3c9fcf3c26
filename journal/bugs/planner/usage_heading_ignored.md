# Another heading for the usage began each allotment at 0

**Found by** a model tester, among 70 handwritten headings. The planner only noted `Consumption_m3`, `Remaining (m3)` and `Balance (m3)` as ignored, so a farm that had used most of its allotment got all of it again.

**Cause.** A near miss was a heading that is spelled like `used_m3`. These are other words for it, or for its complement.

**Fix.** A caps.csv with allotments and without `used_m3` is refused if an unread heading has a unit of volume, in any language, or one of eight English stems. The planner does not convert a remainder, since its heading may mean last year's. An empty column `used_m3` declares that every usage begins at 0.

**Cost.** A file with an unrelated column of volumes needs that empty column.

**Test.** `an_unread_column_that_may_be_the_usage_is_refused` failed before the fix.
