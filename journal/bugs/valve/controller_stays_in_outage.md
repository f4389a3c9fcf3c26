# After one outage, the example controller delivered outage water for ever

Found by a model tester, on real agents with a period of 30 s and the default window. Every cycle after the outage had a settled allocation, of 0, and the controller delivered 3 m³ in each.

**Cause.** Once an outage is due, the controller stops claiming after three quarters of the cycle, to leave time for the outage water. Where rounds end later than that, it never saw one again.

**Fix.** It reads the binding answer until the cycle's end, while the outage water flows and afterwards. A binding round restarts the outage time, so the next cycle is claimed.

My first version also asked an agent that had not replied in that cycle. At a period of 2 s, the timeouts of a hung agent then cost cycles their outage water, which an existing test caught.

**Test.** `test_an_outage_ends_with_a_round_that_comes_after_the_outage_water_has_started`.
