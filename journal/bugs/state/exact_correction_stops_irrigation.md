# An exact correction of the clocks stopped irrigation for good

Found by a model tester on running agents (`exact_correction_stops_irrigation`). All clocks stepped back by 10.5 periods and were set right again. With a transient aquifer, the allocation stayed `clock_behind_state`.

**Cause.** Steps are counted in cycle boundaries. This one crossed 11 and its correction 10, so the clocks seemed to have run up to the state. The earlier tests stepped by whole periods, or after a blackout.

**Fix.** A forward step over at least two boundaries may fall one short. A step that the clocks have run out is marked as permanent, because the correction of a later step used to clear it too.

**Tests.** `the_exact_correction_of_a_fractional_number_of_periods_continues_the_state`, `a_correction_may_cross_one_cycle_boundary_fewer_than_its_step` and `the_correction_of_a_later_step_leaves_a_permanent_one`.

**Cost.** An outage looks like a correction, and may now be one cycle shorter to pass for one.

**Limit.** A correction that crosses one boundary looks like running clocks. A step of one to two periods that crosses two boundaries could therefore still become permanent, which [a later fix](short_correction_stops_irrigation.md) has ended.
