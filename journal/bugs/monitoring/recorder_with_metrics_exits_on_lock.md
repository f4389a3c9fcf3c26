# A recorder with metrics exited on a locked ledger

Found by a model tester on running agents (`recorder_with_metrics_exits_on_lock`).

**Cause.** The server opened the file at its start, and returned the error.

**Fix.** The first scrape opens it, and gets a 503 while that fails.

**Test.** `the_metrics_start_on_a_locked_ledger_and_both_servers_close_idle_connections`.
