# Twelve restarts of a leader stopped the rounds until the scheduled one

Found by a model tester on the release binary of 4e73ac9. It took 105 to 150 s in meshes of up to four devices.

The cause, the fix, the tests and the cost are in [its sibling](crash_loop_table_limit.md). The script passes on running agents.
