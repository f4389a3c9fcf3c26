# Idle scrapes stopped the recorder

Found by a model tester on running agents (`idle_scrapes_stop_recorder`). About 1,000 open connections used up the recorder's files.

**Cause.** `axum::serve` has no idle timeout and no limit. The dashboard used it too. The agent's API has both.

**Fix.** Both observers use `serve_page_routes`, which closes a connection after 10 idle seconds, and the oldest of 128.

**Test.** `the_metrics_start_on_a_locked_ledger_and_both_servers_close_idle_connections`.
