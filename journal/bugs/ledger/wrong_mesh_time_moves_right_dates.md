# A wrong mesh time moved outage water that had the right date

A model tester let one device outlast a blackout and report 2 m³ of outage water under a right clock (`wrong_mesh_time_moves_right_dates`). The others returned with clocks that were wrong by -30 days, -20 s or +1 day, and were corrected 40 s later.
The water stayed misdated by that error in all three runs. At -30 days, the export omitted 1.5 m³ and exited with 0. Commit f040e541 billed it correctly.

## Cause

The [fix of K26](K26.md) took the time of the first binding round after a report as true, and never looked again. A mesh also binds rounds while most of its clocks are wrong.

## Fix

- A date that agrees with this boot's previous binding round and the monotonic clock is final. A later disagreement is a step of the mesh time, and says nothing about that date.
- Any other date is still moved. If the mesh time then steps, and agrees with the original date, a second pair of entries restores it.

Letting every date follow the mesh time was rejected. Any later episode of wrong clocks would move old bills, and a restart during it would leave them there.

## Test

`outage_water_under_a_right_clock_keeps_its_cycle_although_the_mesh_returns_with_wrong_clocks` covers both rules.

## What remains

A device that boots within the outage cannot tell whose clock is wrong. If it restarts again while the mesh time is wrong, its water stays moved.
