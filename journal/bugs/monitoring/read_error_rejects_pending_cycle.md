# A passing read error rejected a pending cycle

Found by a model reviewer of the code. With too many open files, the recorder renamed an intact file in `LEDGER.pending`. After 90 minutes that is the only copy of its cycle.

**Cause.** Every error counted as damage.

**Fix.** A lock or an error of the operating system leaves the file for another attempt after 5 s. Other pending cycles pass it, and its cycle is also fetched again, in case the error lasts.

**Test.** `a_pending_cycle_survives_a_read_error_and_blocks_no_other`.
