# `mqtt` exited before the recorder had created the ledger

Found by a model tester on running agents (`mqtt_exits_before_ledger_exists`), with the first two commands of the guide.

**Cause.** Only a running publisher retried.

**Fix.** It warns and waits at its start too.

**Test.** `the_publisher_waits_for_its_ledger_and_reports_an_error_until_its_cursor_is_written`.
