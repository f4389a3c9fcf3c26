# A plan that renumbered the aquifer's rows gave each well the head of another cell

Found by a model tester on running agents (`new_rows_shift_stored_heads`). The model gained a cell at its upper end. Without any pumping, the heads 30, 29, 28 m settled as 29, 28, 27 m.

**Cause.** A stored head's key is its row number, and the planner continued the state by the stage's name alone.

**Fix.** No file says which cell a row is, so the [one comparison](../../decisions/plan-descent.md) refuses whatever fits a renumbering, until the operator sets new heads or states that the rows are the same cells. The script's plans are therefore refused.

My first idea was to compare the matrices' patterns. That fails on the script itself: a chain with a cell in front has the same pattern as one with a cell at the end. Moved wells alone are no evidence either, since moving a well is plain use. So these count:

- other couplings among the common rows;
- fewer rows, unless they were the wells of retired devices;
- moved wells together with a changed matrix, storage or initial heads;
- another size together with other storage or initial heads in the common rows;
- the same storage or initial heads in another order, or the same recharge in another order together with moved wells.

**Limit.** A renumbering that keeps the pattern, the size and every well's row number, and also changes the values, looks like a recalibration.

**Tests.** `rows_that_may_be_other_cells_need_consent_or_new_heads` and `rows_that_stay_the_same_cells_need_no_consent`.

**Cost.** A recalibration together with a moved well, or a new barrier, needs `--accept-loss STAGE.rows`.
