# A short clock step left a device partial with `newer_input`

Found by a model tester on eight running agents, as a regression of [moving dates past decided steps](clock_step_expires_pending_input.md). All clocks stepped 6 s forward early in the window, and the devices then submitted. One that missed a round stayed partial until the next scheduled round.

**Cause.** The table had moved the reading's date past the step. The device fetched its entry and took the other date for a pending change. The leader accepted both dates, so it started no round.

**Fix.** A device compares the dates only while its entry precedes the first record with its latest date.

**Test.** `a_device_that_misses_a_round_after_a_short_step_settles`, whose mesh did not settle before. Steps of 5 to 7 s did not show the bug in the simulator. The tester's scenario passes on running agents.

**Cost.** No further message or round.
