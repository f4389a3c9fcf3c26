# Clocks that were set one by one stopped the state for good

Found by a model tester on running agents (`staggered_correction_stops_state.py`). After a power failure of 5 s, each device booted from a saved clock that was up to an hour old. The clocks were then set within three minutes, so the median rose in several steps, and `clock_behind_state` became permanent.

**Cause.** A partial correction counted only the cycles that it skipped, so each lost up to two periods. The margin was one period in all.

**Fix.** Each counts with the seconds that the proposer has [measured](outage_passes_for_correction.md).

**Tests.** `clocks_that_are_set_in_several_steps_continue_the_state` and `partial_corrections_add_up_whichever_cycle_boundaries_they_cross`.
