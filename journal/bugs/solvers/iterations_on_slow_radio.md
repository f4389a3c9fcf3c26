# Restarts during an iteration at 50 kbit/s delay the heads by minutes

The [fault search](../../decisions/fault-search.md) found both seeds. Their messages were traced, and no fix was attempted.

| seed | faults after minimization | trace of the whole schedule |
| --- | --- | --- |
| 3000562 | 11 devices with stalling radios run `jacobi`, and three disks are wiped during the binding iteration. | The next round was proposed only after that round had ended, 235 s after the fault. Its phases took 60 to 100 s each, against 15 to 20 s in later rounds. Why they were slower is unknown. |
| 3000580 | 14 devices run `block_jacobi` every 45 s, and all restart once. | After round 4, repeated requests and fetches are much of the traffic, and two later proposers got no endorsement. That fits [a saturated radio](../links/slow_radio_stays_saturated.md); the queues were not measured. |

`the_mesh_recovers_from_three_wiped_disks_during_jacobi_on_a_slow_radio` runs the first. The second has no test of its own.

**Since then,** the binding iteration now goes on beside later rounds, so no decision waits for it, and the planner avoids a unit for each device on such a radio ([jacobi-round](../../decisions/jacobi-round.md)).
