# MQTT said `online` while its cursor could not be written

Found by a model reviewer of the code. The status was `error` for 2 s in each cycle.

**Cause.** A write was tried only after a new cycle, so the next poll succeeded.

**Fix.** The cursor stays unsaved, and the status `error`, until a write succeeds. Publishing goes on meanwhile.

**Test.** `the_publisher_waits_for_its_ledger_and_reports_an_error_until_its_cursor_is_written`.
