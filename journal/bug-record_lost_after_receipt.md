# A leader's restart lost a confirmed record

Found by a model tester on the release binary of 4e73ac9. The reading settled after 65 s.

## Cause

A receipt makes the device wait for a round timeout, and the leader holds the record only in memory.

## Fix

A member that begins to lead asks the devices that it has not heard to repeat their confirmed records.

**Open:** if the leader dies instead, the device still waits. An attempt had the next member probe a leader that holds records, which took 16 s for a round timeout of 20 s on 150 simulated devices.
It was removed: with four probing members it took a flood test past its traffic limit, and with one, two other tests failed for reasons that were not traced.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/failover.rs`: `a_restarted_leader_asks_for_the_reading_that_it_had_confirmed`, whose case took 76 s without the fix, and `known_issue_a_reading_waits_for_a_round_timeout_if_its_leader_dies_after_the_receipt`. The script passes on running agents.

## Cost

One multicast to the region for each start of a leader.
