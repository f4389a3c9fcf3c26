# `export --from` omitted the note on water before the ledger's first cycle

A model tester found this by reading. The guide's own billing command passes `--from`, so its user never learned that the previous ledger lacks a late report.

The sum was computed only for an export without a start. It now covers every cycle that is before both the ledger's first cycle and the export's start.

The test is `a_late_report_is_noted_by_a_new_ledger_and_billed_by_the_previous_one`.
