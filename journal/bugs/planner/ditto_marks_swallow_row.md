# Two ditto marks removed a cap

Found by a model tester who read the parser.

**How it showed.** With `"` as the note of two rows of caps.csv, the second row set no cap.

**Cause.** The marks enclose a valid cell of RFC 4180. Trimming could remove its line break, and with it the note about a continued cell.

**Fix.** In every table, a record is refused if two of its lines would be rows with the marks read as text. Such a line has all required cells, and a required number or a ditto mark. Every other record with a line break gets the note.

**Test.** `ditto_marks_swallow_no_row` failed before the fix. `an_inch_mark_does_not_close_a_quotation_mark` accepted a note for a swallowed cap, and now expects the refusal.

**Cost.** A note that quotes a whole row on a line of its own is refused.
