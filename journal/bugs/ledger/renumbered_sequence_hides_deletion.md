# `verify` missed a deleted report whose sequence row was renumbered

Found by a model tester, who deleted a report and its ranges, and gave its row of `delivery_sequences` a number above the last report. 25 m³ left the bill, and `verify` exited with 0.

**Cause.** The count of that table skips rows above the last report, which a running recorder may have added meanwhile. The search for gaps took any row for the predecessor of a report.

**Fix.** A predecessor counts only if its report exists.

**Test.** A case of `an_altered_report_fails_verification`.
