# `auto` selected Jacobi although the period was shorter than the iteration

Found by a model tester, who traced the intermittent failure of `two_machines_share_a_scenario_and_a_killed_launcher_resumes` (K-D16) to it.

**Symptom.** With a period of 3 s, every round was decided and the first two stages settled, but `groundwater` stayed `in_progress`. The test timed out in 24 of 24 runs on contended cores.

**Cause.** The planner compared Jacobi's time only with `deadline`. Here it predicted 3.2 s. Each cycle's round replaced the iteration before a check could fail and turn it to `direct`.

**Fix.** `auto` selects Jacobi only if its slowest run, with the fallback, fits between the end of the input window and the end of the cycle. A stored manifest keeps its choice until the next `plan`.

**Tests.** `auto_chooses_direct_if_the_next_cycle_would_end_the_iteration`. The cluster test keeps its period, timeout and solver setting.

**Wrong turns.** `auto_turns_to_the_direct_method_if_the_period_has_no_time_for_another_attempt` needs `auto` to start Jacobi with 1 s left in the cycle. I first looked for a rule that kept this choice: the fault-free
time, with or without a margin, against the whole period. Only the form without any margin passed, and it would have lost every slow round. The test is about the fallback at run time, so it now plans under the default period
and runs under 21 s, as a stored manifest does. Its assertions are unchanged.

**Cost.** None in time: `direct` is the faster method. More meshes use it by default.
