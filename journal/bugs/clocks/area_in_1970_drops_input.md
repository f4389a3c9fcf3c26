# An input from deep inside an area in 1970 got a 200 and did not count

**Found by** a model tester, on running agents. With `max_input_age = "1h"`, a chain of 10 of 32 devices rebooted in 1970, and the last one took a reading a second later.
It got a 200, and the round settled on 31 inputs. The device then died, so it never corrected the date. An area 3 hops deep passed.

**Cause.** A new input [waited for a poll](boot_in_1970_expires_fresh_input.md) only if a neighbor disagreed, and inside the area none does. The acknowledgment does not depend on whether the round counts the input.

**Fix.** A new input enters no record until a poll or a binding round has confirmed the mesh time, since the boot and since the latest jump.
A poll that only confirms the time leaves no reference behind, which would delay a later step of all clocks.

**Test.** `an_input_from_an_area_in_1970_counts`, which failed before. On 32 running agents, the round counted 31 inputs before the fix and 32 after it.

**Cost.** With `max_input_age` only: a poll before such an input. If the poll gets no result for a round timeout although the council is reachable, the input leaves with its unchecked date.
