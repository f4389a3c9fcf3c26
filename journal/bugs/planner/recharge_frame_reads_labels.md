# A DataFrame's column labels became the recharges

Found by a model tester on running agents. A table of one row, with a column for each numeric node id, gave settled heads of 2 to 4 m instead of 18 m.

**Cause.** Iterating a DataFrame yields its column labels, and their count passed the length check.

**Fix.** A DataFrame of one row or one column is read by its values, in the order of the nodes. Any other is refused.

**Test.** `test_a_data_frame_of_recharges_is_read_by_its_values`, which failed before.

**Cost.** None.
