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

## After a further restart

A device that booted within the outage and restarted again under the wrong mesh time forgot that it had moved the water. The [stored state](K26.md#after-a-restart) now keeps that. After a reboot, the moved date is tied to the mesh time of the first binding round, so the opposite step restores it.
The test has that case, which failed before.

Tying it to the device's own clock was rejected. If that clock was the wrong one and has been set since, it would confirm the wrong original date.

If the system reboots and the mesh time steps forward before the device has a round again, nothing shows the step, and the water stays moved. A backward step shows as a date in the future.
