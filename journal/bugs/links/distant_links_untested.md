# A dead leader counted as reachable for 35 s (fixed)

A model found it in the [traces of real agents](../rounds/late_recoveries.md#traces-of-real-agents). Two adjacent leaders of 60 devices died, and the recovery took 59 s.

**Cause.** Devices turn to the next leader once all links of the first have failed. A neighbor tests the other links at once, but only within 6 hops. This leader's six neighbors were up to 9 hops apart. We inferred that its links failed one after another; the link reports were not traced.

**Fix.** All links of an item's recipient are tested, however distant. The limit stays for a relay.

**Test.** `the_distant_links_of_a_dead_leader_are_tested_at_once`. Without the fix no link is tested. The input takes 25.6 s without it, and 21.3 s with it.

**Cost.** A few short messages on long paths for each dead recipient.
