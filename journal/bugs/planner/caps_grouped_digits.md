# A cap of 1200 with a thousands separator was read as 1.2 or 1

Found by a model tester, in three forms.

| file | cause | now |
| --- | --- | --- |
| semicolons, `1.200` | A point was decimal unless the file proved a decimal comma. | It is refused, unless a column that is read proves a decimal point. |
| `"1,200"`, and the list `"3,4"` in an ignored column | That list counted as proof of a decimal comma. | An ignored column can make a mark doubtful, but proves none. |
| an unquoted `1,200` before an empty last column | Trailing empty cells did not count toward a row's width. | A row that is too wide is refused if a number is followed by a cell of digits. Files in which every row ends with a delimiter still read, unless that cell is in an ignored column. |

**Tests.** `a_thousands_separator_is_never_read_as_a_decimal_mark_or_a_delimiter`, in `nexmoor-plan/tests/planner/ambiguities.rs`. One case of `a_number_with_two_readings_needs_evidence_from_the_file` required the first guess, as a side effect of testing that
`3,5 inch valve` is no evidence. It now tests that with tabs, and with semicolons beside `0.5`, and requires the refusal.

**Cost.** A semicolon file whose only decimals have a point and exactly three digits, such as `1.250`, is now refused. The changelog says so.
