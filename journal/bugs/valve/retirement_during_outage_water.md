# The example controller missed a retirement during its outage water

Found by a model tester, on real agents. The epoch that ended an outage retired a running device in the last quarter of a cycle. Its 2 m³ were never billed, and it delivered unbilled outage water in every later cycle.

**Cause.** From the start of the outage water until the cycle's end, the controller read only the binding answer. The status showed `is_retiring` for 6 s, and then the agent exited.

**Fix.** That check reads the status too, so the valve closes and its water is reported.

**Test.** `test_a_retirement_during_the_outage_water_ends_it`.
