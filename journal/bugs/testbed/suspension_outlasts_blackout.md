# `simulate` printed "0 settled" after a blackout

Found by a model tester (`sweep.py`, seeds 26, 46 and 172), whose histories had settled answers in those cycles.

**Cause.** The summary was right. In all three scenarios, a `suspend` fault ended during the blackout. The simulated operator submitted the new list once, to no agent, so the devices stayed suspended, and no later round had the inputs that the scenario expects.

**Fix.** The operator repeats a list until an agent runs.

**Test.** `a_suspension_that_ends_during_a_blackout_is_lifted_after_it`.
