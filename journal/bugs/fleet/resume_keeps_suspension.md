# With an `absence_timeout`, `resume` left a silent device suspended

Found by a model tester who read the [fix for steps of the clocks](../clocks/clock_step_suspends_early.md), which caused it.

**How it showed.** With a timeout of 24 h, the operator suspended a missing device and resumed it. The order was acknowledged, but later binding rounds still settled without the device's acknowledged input.

**Cause.** So that clocks which are set back end no suspension, a missing device stays suspended if the previous round had suspended it. That included the operator's suspensions.

**Fix.** It holds only for a device that the previous round already tracked in `missing_since`, which never lists one that the operator has suspended.

**Test.** `a_resumed_device_is_missing_until_its_absence_timeout_expires`, which failed before the fix.

**Cost.** None.
