# A corrected clock error stopped the heads after a change of the period

Found by seed 58 of the first version of `operator_histories_match_a_central_solver`.

**Evidence.** The period had changed from 60 s to 120 s. All clocks then read 1972 for 150 s, and were set exactly. The heads stayed `clock_behind_state` for good, and the detail said that setting the clocks would not help. With `curtail`, no water flows until an epoch.

**Cause.** The log counted the backward step and its correction in cycles. The wrong time lay in the first schedule, so the clocks passed three cycles there while the true time passed one. The correction therefore fell two cycles short, and one is allowed.

**Fix.** Both steps are measured in time, between the starts of their cycles. The margin is a period of each schedule. With one period, the rule is unchanged.

**Test.** `an_exact_correction_undoes_a_step_into_a_schedule_with_a_shorter_period`. The seed passed with the fix.
