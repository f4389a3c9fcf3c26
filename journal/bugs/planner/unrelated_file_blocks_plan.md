# An unrelated workbook blocked a plan

Found by a model tester, as a regression of [the check for downloaded names](google_sheets_name_drops_caps.md), which took `Pump test - Well 7.xlsx` for wells.csv. Only `.csv` and `.tsv` names are now split, at no cost.
The test is `a_file_is_read_in_any_letter_case_and_a_similar_name_is_refused`.
