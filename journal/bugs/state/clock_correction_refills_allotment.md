# One binding round on wrong clocks refilled every allotment, and erased the drawdown

Found by a model tester on running agents (`clock_correction_refills_allotment`, `clock_correction_erases_drawdown`). After a blackout the devices booted in 1970 and bound one cycle. When the clocks were set, a farm that had used its yearly 20 m³ got another 20, and the heads recovered as after 57 years. Every answer was settled. Clocks that were ahead did the same at once, and nothing showed it when they returned.

**Cause.** A binding round stamped the state with its own cycle, even a lower one. The return then looked like a later period, and like millions of skipped cycles.

**Fix.** The state's time never decreases. Each round's header records a step of the clocks behind it. While that lasts, the stage, its readers and the allocation that it counts are partial (`clock_behind_state`), so the state needs no change. A forward step that undoes the backward one ends that. Clocks that merely run up to the state's time do not, since the state then includes time that never passed. An initial state dates from its plan. [The decision](../../decisions/state-time.md) has the alternatives.

**Tests.** `a_boot_with_clocks_that_are_behind_leaves_no_trace_once_they_are_set`, `initial_values_wait_for_clocks_that_are_behind_their_plan`, `clocks_that_return_from_the_future_settle_no_refilled_balance_and_no_recovered_head` and `an_epoch_continues_a_state_that_clocks_in_the_future_have_left`.

**Cost.** No water is allocated while the clocks are behind, unless the workflow has only allotments and no reset lies between the two times. After clocks that were ahead, the operator must set the state or confirm it. A round's header has 3 to 7 more bytes for each such stage.
