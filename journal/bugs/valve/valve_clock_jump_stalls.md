# A short forward jump of the clock stopped the valve controller for the length of the jump

Found by a model tester, with a wall clock that was a day ahead for 8 s.

**Cause.** The controller kept the wrong time, and waited for a cycle after it.

**Fix.** It follows [the agent's time](valve_reboot_delivers_twice.md), and handles any cycle that differs from the previous one. Round numbers, which no clock moves, prevent a second delivery. So it also survives a jump of the whole mesh's time.

**Test.** `test_deliveries_resume_after_the_clock_has_jumped_ahead_and_back`.

**Cost.** None.
