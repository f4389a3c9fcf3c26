# A mistyped period stopped the binding rounds although it was corrected

Found by a model tester on running agents; 4e73ac9 has it too. `period = 30h` was planned, corrected to `30s` a second later, and only then submitted. No binding round followed for 14 hours.

## Cause

A change extends the last former cycle to the new period's boundary. The correction continued that extended cycle, and began at its end. The [earlier fix](../planner/period_in_months.md) had only removed one way to mistype.

## Fix

A new schedule starts at its first boundary after the regular end of the last cycle, and after the time of the change. So a correction also ends the extension of a period that the mesh already runs.
An agent also [refuses a schedule](unsubmitted_short_period_runs.md) that does not continue its own.

## Test

`crates/nexmoor-core/src/manifest/schedule.rs`: `a_corrected_period_does_not_wait_for_the_boundary_of_the_mistyped_one`.

## Cost

None. Cycle numbers stay consecutive, and no cycle is shorter than its period.
