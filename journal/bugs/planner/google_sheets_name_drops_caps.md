# `caps - Sheet1.csv` was ignored in silence

A model tester found it by reading. Google Sheets names a download after the workbook and the sheet. `plan` took such a file for an unrelated one, so the mesh had no caps. The same held for wells.csv.

**Cause.** The check for a near miss compared the whole name.

**Fix.** It compares each part between ` - `, and refuses the file while the expected one is absent.

**Test.** Two more names in `a_file_is_read_in_any_letter_case_and_a_similar_name_is_refused`, which failed before.

**Cost.** An unrelated `caps - old.csv` must be moved if there is no caps.csv.

**A regression.** A model tester found that `Pump test - Well 7.xlsx` then blocked a plan. Only a `.csv` or `.tsv` name is now split, since only those downloads hold a single sheet. The same test has such a name, and failed before.
