# A boot with a clock in the next cycle skipped a round

Found by a model tester on running agents. A device booted one period ahead, and its mesh time was right a second later. The valve skipped that cycle's water.

**Cause.** The wait for the binding round ended only after a backward step of more than a cycle, so it kept waiting for the next cycle's round.

**Fix.** It ends once the time precedes its cycle by over a second, the difference that agents tolerate between their mesh times.

**Test.** `test_a_boot_with_a_time_in_the_next_cycle_skips_no_round`, which failed before.

**Cost.** None.
