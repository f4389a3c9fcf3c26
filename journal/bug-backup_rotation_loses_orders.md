# A rotation from a backup deletes the orders of a later daily key (open)

Found by a model tester on running agents. A cap and a suspension were signed by a daily key that is newer than the backup. `rotate-key operator` from that backup printed both as retained, and a later epoch lost them.

`former_keys` and `compute_retention_digest` use only the backup's keys, so every disk deletes those orders and only the checkpoint holds their values. Both should also use the keys of the running manifest.

The cause is from reading the code. No fix was tried, for lack of time, and there is no test.
