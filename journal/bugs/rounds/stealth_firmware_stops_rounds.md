# A corrupt first proposer stopped a mesh with a short period

**Fixed.** Found by a model tester on nine running agents with a period of 12 s. With `stealth` firmware on the first proposer, no cycle had a binding allocation for 110 s.

## Cause

A stand-in gets its turn after a round timeout, 7.9 s there, and each of the first proposer's four kinds of request restarts that wait once. The allocation then comes 13 to 29 s into the cycle.
That a leader had failed was known only to the timers of one round, so each cycle paid again. In simulations of 24 and 96 devices, a corrupt collecting or computing leader lost most cycles too.

## Fix

A leader's neighbors name it as [degraded](restarting_leader_stops_rounds.md). That outlives the round, and moves every role of the device at once. They do so in two more cases:

- **It has led a missed cycle** (`pipeline/device/leaders.rs`). Each device judges by its own outcomes, so it does not matter how the leader fails.
  No device can tell which leader has failed, so the first proposer is named first. If cycles are still missed, and are too short for the sites' stand-ins, the sites' leaders are named instead, and so on in turn.
  Leaders return after 32 timely cycles, which double up to 1,024 whenever they fail again. They return at once if their successors miss a cycle, so a wrong demotion keeps no corrupt successor in the lead.
- **It has originated a garbled item** on the link. See [K-E14](K-E14.md).

## Failed attempts

The simulation counts the allocations within 20 cycles of 12 s, under `stealth`. The tester's script counts those of 9 cycles, in two topologies.

| change | simulation | script | why it was dropped |
| --- | --- | --- | --- |
| none | 1 | 0, 0 | |
| The wait continues across unbound cycles. | 4 | 1, 2 | Two tests in `collecting/undecided_rounds.rs` lose the cycle after a partition. |
| A stand-in that has decided such a round also leads the scheduled rounds of the next 32 timeouts. | 10 | 3, 3 | The same. After the repair, 2 of 6 cycles were lost too. |
| The wait continues only for a proposer that has sent a request. | 6 | 0, 1 | One of those tests still fails. |

Each changed only the stand-in's timer, so the corrupt device still collected the records and competed for the council.

Earlier versions of the demotion had these faults:

| version | fault | now |
| --- | --- | --- |
| A round counts until the cycle's end. | A computing leader stayed, since its neighbors were served just in time and distant devices were not. | The limit leaves half a round's time. |
| All leaders are named at once. | With 96 devices on `hopping` and a period of 30 s, the changes saturated the radio, also after the repair. | The proposer is named alone. |
| Only the current cycle's round counts. | At a period of 2 s, honest leaders were demoted, and 7 of 60 cycles went unrecorded. | Where a cycle leaves less than a phase, a late round counts. |

## Test

In `crates/nexmoor-testbed/tests/simulation/resilience/leaders.rs`: `a_corrupt_first_proposer_stops_no_mesh_whose_period_is_shorter_than_its_turn`, and the tests of demotions after it.
Each fails without the fix. On running agents the tester's script now counts 9 binding rounds of 9, in both topologies. That firmware garbles its items; leaders that withhold their work ran in the simulator only.

## Cost

- A leader that withholds its work and garbles nothing still costs cycles before each demotion. At a period of 12 s that is one or two for a proposer, and up to five for a site's leader.
  `known_issue_a_leader_that_withholds_its_work_costs_short_cycles_until_its_demotion` is expected to fail.
- Where the rounds take over half of a short period on `hopping`, those cycles can start the [lasting saturation](../links/slow_radio_stays_saturated.md) of the radio. With 96 devices at 30 s, one run served all devices in only 2 of 20 cycles, against none before.
- One that stays within `deadline` is not demoted: its rounds take 11 to 23 s instead of 3 to 6 s.
- A cycle that is missed for another reason, such as an overloaded radio, demotes an honest leader, and routes then avoid it. While every cycle is missed, leaders change after 1, 2, 4 and at most 32 cycles.
- A restart or a manifest switch forgets a device's demotions.
