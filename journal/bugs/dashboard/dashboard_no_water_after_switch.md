# The dashboard had no water figure after a fleet change

Found by a model tester on running agents. Until the next cycle was recorded, the page said "No figure.", while the agent still offered that round.

**Cause.** A cycle of another manifest was not shown, since its rows have other ids.

**Fix.** Its water is mapped by the devices' names. Retired devices stay in the total, so that it equals the export. The tester's script passes.

**Test.** `a_fleet_change_keeps_the_water_of_the_latest_cycle`, which failed before.

**Cost.** Until the next cycle, each snapshot reads that cycle's rows.
