# Open: the test of interest floods fails on other seeds

A model ran `tolerates_interest_floods` and its `per_device_jacobi` variant on 5ca621d, with `NEXMOOR_TEST_SEEDS=0..16`. Five seeds fail, in two ways. Four of their 40 devices flood.

| seeds | trace | test that is expected to fail |
| --- | --- | --- |
| 5, 8, 10 | One repaired flooder is `absent` for the cycle after its repair, so the checker finds no round with its input. The other 39 devices settle the binding round in time. We infer that its queued flood gets it shut out again, as a flooder that stops without a restart is. | `known_issue_the_queued_flood_of_a_repaired_device_keeps_it_out_of_the_next_cycle` |
| 3, 7 | In the first cycle, members answer the floods until those are shut out. With an iteration, the cycle takes 30 to 36 s, and an honest device sends up to 600 kB against a limit of 400. | `known_issue_the_start_of_four_interest_floods_exceeds_the_traffic_limit_of_jacobi` |

No fix was built. Readmitting a flooder as soon as its budget has refilled would end the first, but let it repeat the second throughout a cycle.
