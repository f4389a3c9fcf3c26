# Heads settled meters off under field drains

Found by a model tester on real agents.

**How it showed.** A confined model had a drain in every top cell. At 4 m³ instead of the model's 1.5 m³, a head settled at 37.0 m, and mf6 gave 29.8 m.

**Cause.** Each head could pass its boundary's change of state as if its neighbors were fixed. The neglected flows of all drains add up, and the tangent turned the drains into an unlimited source.

**Fix.** The true heads that start within twice `boundary_tolerance_m` of a change of state may pass it by that tolerance, and the others not at all. One solve gives the error that all those flows cause, and every range ends that much earlier.

**Failed attempt.** Letting every boundary pass spent the tolerance on a river that was meters above its bed. A drain in its smooth transition then had no usable range.

**Test.** `test_the_neglected_flows_of_all_drains_together_are_within_the_tolerance` failed before the fix. The tester's heads are now `out_of_range` on real agents.

**Cost.** One sparse solve. A range is up to twice the tolerance narrower, which under strong drains is a large change of pumping.
