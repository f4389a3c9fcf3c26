# A leader's restart lost a confirmed record

Found by a model tester on the release binary of 4e73ac9. The reading settled after 65 s.

## Cause

A receipt makes the device wait for a round timeout, and the leader holds the record only in memory.

## Fix

A member that begins to lead asks the devices that it has not heard to repeat their confirmed records.

If the leader dies instead, the neighbor that handed it the record finds that by [probes](../../decisions/failure-detector.md), and the evidence reaches the device.

A first attempt at that had the next member probe a leader that holds records, which took 16 s for a round timeout of 20 s on 150 simulated devices.
It was removed: with four probing members it took a flood test past its traffic limit, and with one, two other tests failed for reasons that were not traced.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/failover.rs`: `a_restarted_leader_asks_for_the_reading_that_it_had_confirmed`, whose case took 76 s without the fix, and `a_reading_waits_for_no_round_timeout_if_its_leader_dies_after_the_receipt`. The script passes on running agents.

## Cost

One multicast to the region for each start of a leader.

## A second attempt at the leader's death

The first device that a receipt lists sent the leader a `Probe` once in each phase timeout, until an outcome showed its record. That traffic makes the dead leader's links fail, and the record then goes to the next member.

| simulated devices | medium | before | with the probe |
| --- | --- | --- | --- |
| 40 | `ideal` | 20 s | 13 s |
| 150 | `ideal` | 32 s | 17 s |
| 40 | `hopping` | 50 s | 31 s |
| 150 | `hopping` | 92 s | 49 s |

The case of the expected failure passed. The change was left out, because two other tests failed: `start_floods_cost_only_the_rounds_that_the_default_policy_grants` reached 409 kB, and
`per_device_jacobi::tolerates_a_short_replay` left one device unsettled for a cycle. There was no time to trace them, and it was not run on real agents.

## A third attempt

A leader that held records asked one member of each other site to probe it until the batch arrived. A member that found it unreachable asked the devices to repeat their records.
On 150 simulated devices the reading took 16 s instead of 32 s. On 40 agents, an earlier form took 20 s instead of 40 s, in one run each.
It was left out, because `a_switch_does_not_restart_the_absence_timeout` and a test of missed outcomes on a chain failed, for reasons that were not traced. Watching the rounds for `fresh=true` too took the flood test to 457 kB.
