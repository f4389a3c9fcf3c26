# A connected device took the mesh for unreachable

A model found it in a trace of [`dusk`](../rounds/K-E2.md), where reconnected devices had no answer for 271 s. In a scripted simulation, one stayed unheard for all of 600 s.

**Cause.** The successor of a link report returns on the path of the report. If a relay on that path has died, the device keeps the outdated one for up to twelve periods. Its repetitions do test a failed link, but always that on the cheapest route, which may be really dead.

**Fix.** Each unanswered route raises the cost of its first failed link, so repetitions test the links of the cut in turn. The device of the test settles 12 s after its path works again.

**Failed attempts.** The first test did not show the bug: a restarted neighbor routed through the device, and so corrected its reports. The first fix counted in `penalize_relays`, which is never called for an unreachable recipient.

**Test.** `repetitions_test_the_outdated_reports_of_a_dead_relay`, which failed before. Its scenario ran only in the simulator.

**Cost.** During a partition, repetitions take longer routes to the cut. With several dead links on the cut and a long backoff, the working one may still be tested only after minutes. An attempt to show that failed: with eight further dead links, the device is heard within 30 s (`outdated_reports_among_many_dead_links_miss_no_deadline`).
