# A corrupt first proposer stops a mesh with a short period (open)

Found by a model tester on nine running agents with a period of 12 s. With `stealth` firmware on the first proposer, no cycle had a binding allocation for 110 s.

## Cause

Traced in a simulation with a round timeout of 7.9 s. A stand-in gets its turn after one timeout, and each of the first proposer's four kinds of request restarts that wait once. The allocation then comes 13 to 29 s into a cycle of 30 or 60 s, and none of 20 is lost.
The wait and those restarts begin anew in each cycle. With a period of 20 s most cycles are late or lost, and with 8 s all are.

## Failed attempts

The simulation counts the allocations within 20 cycles of 12 s, under `stealth`. The tester's script counts those of 9 cycles, in two topologies.

| change | simulation | script | why it was dropped |
| --- | --- | --- | --- |
| none | 1 | 0, 0 | |
| The wait continues across unbound cycles. | 4 | 1, 2 | Two tests in `collecting/undecided_rounds.rs` lose the cycle after a partition. |
| A stand-in that has decided such a round also leads the scheduled rounds of the next 32 timeouts. | 10 | 3, 3 | The same. After the repair, 2 of 6 cycles were lost too. |
| The wait continues only for a proposer that has sent a request. | 6 | 0, 1 | One of those tests still fails. |

Two proposers that start together sometimes take 16 s for a decision. That is not traced, and probably has to be shortened before a stand-in can lead earlier.

## Test

`known_issue_a_corrupt_first_proposer_stops_no_mesh_whose_period_is_shorter_than_its_turn` is expected to fail.
