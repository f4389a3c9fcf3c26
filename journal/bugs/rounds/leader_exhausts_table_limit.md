# A leader's restarts during an outage delayed the recovery

Found by a model tester on the release binary of 4e73ac9. It took 57 s after the quorum had returned.

The cause, the fix, the tests and the cost are in [its sibling](crash_loop_table_limit.md). The script passes on running agents.
