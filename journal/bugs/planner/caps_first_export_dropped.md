# A cap above a second header was lost

Found by a model tester who tried to break this release's check for data above the header. Two exports were concatenated, the first with another column order or delimiter. Its cap was skipped as a title row, and the farm got 6 m³ under a cap of 2.

**Cause.** The rows above the chosen header were judged by that header's positions and delimiter.

**Fix.** The search for the header already tries every row with every delimiter. If an earlier row matches as many required columns, at least two, and has rows below it, the file is refused.

**Test.** `an_earlier_export_with_other_columns_or_another_delimiter_is_refused`. The error for two headers in the same order now names the first header's line, not its first row's.

**Cost.** None.
