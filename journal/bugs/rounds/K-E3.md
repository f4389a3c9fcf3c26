# Partly open: a recovery of `storm` is late at 4,000 devices

Found by the project's own benchmark: 108 s after the last fault.

**Wait or airtime?** A wait, so a bug. On an earlier build of 0.4.0, seed 7403 took 70 and 47 s. In the first case, 3,999 devices settled the binding round, half of them within 16 s, and the next round followed 54 s later. By reading, that is the airtime budget, whose wait has no limit from `deadline` where three rounds do not fit into it. In the second, 11 devices needed a round that followed at once, which is airtime. This is from the answers' times; no message was traced. An unlimited radio takes 12 and 14 s.

**Measured again** by a model on 1fa3ab6. Three cycles of seed 7403 took 19.8, 31.6 and 29.7 s. Scenarios of one cycle took 33.1, 61.0 and 28.2 s on seeds 7401 to 7403. Seeds 1 to 3 took 20 to 25 s at 1,000 devices, and 9 to 13 s at 300.

In a trace of seed 7402, the faults end at 44.7 s. The proposer repeats its request for summaries until 61 s, then replies `Postponed` until it proposes at 82 s. That is a wait. The round itself takes 23 s.

**Cause.** In a trace of seed 7401, the recovery's first round spends the budget, and the last region's summary arrives 4 s after it. The proposer then waits 44 s: the gap that limits the rounds for single restarts that never stop.

**Fix.** The first recovery beyond the budget waits only for other demands. Further ones keep that gap. Seed 7401 went from 75 to 35 s, and seeds 7402 and 7403 take 38 and 32 s, as before.

**Cost.** At most one more round between two scheduled ones or refills of the budget. On `field` at 4,000 devices, the median device sends about 7% more than on ed73462, and the on-time shares are the same.

**Tests.** `the_first_restart_beyond_the_airtime_budget_waits_only_for_others`, which took 26 s instead of 5 s before. The fix ran only in the simulator. `known_issue_a_recovery_of_4000_devices_misses_the_deadline` shows the rest, and is ignored for its CPU time.
