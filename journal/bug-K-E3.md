# Open: a recovery of `storm` is late at 4,000 devices

Found by the project's own benchmark: 108 s after the last fault.

**Wait or airtime?** A wait, so a bug. On an earlier build of 0.4.0, seed 7403 took 70 and 47 s. In the first case, 3,999 devices settled the binding round, half of them within 16 s, and the next round followed 54 s later. By reading, that is the airtime budget, whose wait has no limit from `deadline` where three rounds do not fit into it. In the second, 11 devices needed a round that followed at once, which is airtime. This is from the answers' times; no message was traced. An unlimited radio takes 12 and 14 s.

**Measured again** by a model on 1fa3ab6. Three cycles of seed 7403 took 19.8, 31.6 and 29.7 s. Scenarios of one cycle took 33.1, 61.0 and 28.2 s on seeds 7401 to 7403. Seeds 1 to 3 took 20 to 25 s at 1,000 devices, and 9 to 13 s at 300.

In a trace of seed 7402, the faults end at 44.7 s. The proposer repeats its request for summaries until 61 s, then replies `Postponed` until it proposes at 82 s. That is a wait. The round itself takes 23 s.

**Test.** `known_issue_a_recovery_of_4000_devices_misses_the_deadline`, which is ignored for its CPU time. No fix was attempted.
