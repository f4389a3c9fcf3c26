# The limits of the restart loop had been raised

**Found by** a model's review of the tests' history.

After failing runs, `a_restart_loop_costs_bounded_traffic_and_reruns_no_stage` went from 20 to 30 rounds, and from 937,500 to 1,250,000 bytes. Both limits are restored.
The system needed no change: the three loops took 11 or 12 rounds, and at most 580,000 bytes.
