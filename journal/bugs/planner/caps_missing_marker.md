# `NA` or `NULL` as a farm let a device escape its cap

Found by a model tester, with the exports of R, SQL and German Excel.

**Cause.** Markers of a missing value counted only in numeric columns, so `NA` was a farm without a cap.

**Fix.** In a capped column, such a marker, `NaN`, or `#` followed by letters is refused like an empty cell, unless caps.csv has a row for that name.

**Test.** `a_missing_value_marker_is_no_group_under_caps_unless_it_has_a_row`, in `nexmoor-plan/tests/planner/ambiguities.rs`.

**Cost.** A real farm named `NA` needs a row, with the cap `none` if it has no cap.

A model tester later pointed out that pandas writes `<NA>`, which is now a marker too.
