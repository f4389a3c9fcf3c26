# Partly open: the test of interest floods fails on other seeds

A model ran `tolerates_interest_floods` and its `per_device_jacobi` variant on 5ca621d, with `NEXMOOR_TEST_SEEDS=0..16`. Five seeds fail, in two ways. Four of their 40 devices flood.

| seeds | trace | test |
| --- | --- | --- |
| 5, 8, 10 | One repaired flooder is `absent` for the cycle after its repair, so the checker finds no round with its input. The other 39 devices settle the binding round in time. Fixed. | `a_device_that_stops_flooding_at_the_end_of_a_cycle_is_in_the_next_one`, which was the expected failure |
| 3, 7 | In the first cycle, members answer the floods until those are shut out. With an iteration, the cycle takes 30 to 36 s, and an honest device sends up to 600 kB against a limit of 400. | `known_issue_the_start_of_four_interest_floods_exceeds_the_traffic_limit_of_jacobi` |

**Cause of the first.** A flooder is readmitted at the cycle's end, but with the budget that its flood had emptied. The ordinary repetitions of the repaired device then exceeded it. Another fix shifted the random streams so that the test's own seed showed this too.

**Fix.** A readmitted neighbor gets a whole budget. All 32 seeds of that test pass. It was not run on real agents.

**Cost.** A lasting flooder gets at most one more burst of 24 items in a cycle.

**Wrong guess.** We blamed items that the flood had queued, and readmitted a flooder a second time in the next cycle. That passed those seeds, but three tests of floods exceeded their traffic limit, by up to 2.7 times.

The second stays open, and no fix was built for it.
