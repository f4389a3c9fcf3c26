# Four ordinary files were refused by this release's new checks

Found by a model tester who compared the planner with 4e73ac9. All four were caused by fixes for silently misread files, and each gave an error.

| file | cause | fix |
| --- | --- | --- |
| `Total,,60` under `node_id,row,recharge` | `node_id` had become optional, so the label was not seen | the column is required if the header has it |
| the title `Season,2027` or `Exported,8 Jan 2027` | any text counted as a name, and any text after a number as a unit | the name must be a device, and the unit known |
| a column `mean_head_m` or `Main header` | too many words are within one edit of `min` | words of three letters match only as prefixes |
| `10.125` as a position, with semicolons | the column that proves the decimal point is bound later | for an optional column, which sets no volume or limit, any cell may prove it |

**Wrong guess.** 253 generated variants of the example's files gave the same plans before and after those fixes, which seemed to rule out regressions. The variants change encodings and punctuation, but add no titles or columns.

**Test.** `totals_titles_and_other_columns_that_only_resemble_data_are_accepted`.

**Cost.** None.
