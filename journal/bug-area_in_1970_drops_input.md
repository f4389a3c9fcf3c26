# An input from deep inside an area in 1970 gets a 200 and does not count (open)

**Found by** a model tester, on running agents. With `max_input_age = "1h"`, a chain of 10 of 32 devices rebooted in 1970, and the last one took a reading a second later.
It got a 200, and the round settled on 31 inputs. The device then died, so it never corrected the date. An area 3 hops deep passed.

**Cause, by reading.** A new input [waits for a poll](bug-boot_in_1970_expires_fresh_input.md) only if a neighbor disagrees, and inside the area none does. The acknowledgment does not depend on whether the round counts the input.

**Why it is open.** The [fix for a step of an area](bug-clock_step_redates_input.md) keeps a right date, and this one is wrong from the start.
A poll before each boot's first input should close it, but adds traffic and delay where clocks are right. We did not attempt that.

**Test.** `known_issue_an_input_from_an_area_in_1970_counts`, which is expected to fail.
