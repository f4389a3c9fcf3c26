# A leaf followed a step of its own clock for seconds

**Found by** a model tester, on running agents, in a review of the new mesh time. A device with one neighbor had its clock stepped back into the previous cycle, and offered that cycle's binding round again for 2.5 s. Its paused valve controller then delivered it.

**Cause.** Of two medians a device takes its own clock, so its mesh time followed the step until a poll corrected it.

**Fix.** If a step of its own clock moves the median while its neighbors confirm the former mesh time, that time holds until a poll has replaced it.

**Test.** `a_leaf_with_a_wrong_clock_follows_the_majority_until_its_clock_is_right_again` now checks every 0.2 s, and failed before the fix.

**Cost.** When all clocks step, each leaf polls once, and follows that much later.
