# An inch mark hid an unclosed quotation mark

Found by a model tester: a note began with `"`, a later one held `6" meter`, and the cap in between was lost.

**Cause.** The reader tested only the parity of the marks, and the CSV library accepts text after a closing mark.

**Fix.** A cell of several lines must appear in the file exactly as RFC 4180 would write it. If the stray mark ends its cell, the file is valid CSV and nothing can tell the two readings apart, so every cell of several lines gets a note.

**Test.** `an_inch_mark_does_not_close_a_quotation_mark`, in `nexmoor-plan/tests/planner/ambiguities.rs`.

**Cost.** None.
