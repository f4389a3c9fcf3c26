# Open: a leader with slow links loses cycles

Found by a model tester on 24 running agents. Frames to and from the first proposer took 2.2 s longer, and three cycles of 60 s in a row had no binding answer.

## Cause

A neighbor fails its test only after a whole local timeout. Below that it keeps leading and relaying, so every exchange of a round crosses its links.

## Failed attempt

A test whose echo exceeded the planned round trip by half of the shortest timeout was repeated at once, and three in a row made the neighbor [degraded](bug-restarting_leader_stops_rounds.md).
Delays of 0.2 to 2.2 s then gave simulated rounds of at most 7.8 s, and the script passed on running agents. But a simulated mesh on `hopping` lost the cycle after a partition.
A wider margin where frames collide, and ignoring echoes behind the device's own queue, ended that. `tolerates_interest_floods` then failed on 8 of 16 seeds instead of 5, which was not traced. So the change was left out.

An echo's time includes queues. The link's own estimate of the round trip does not, and has not been tried.

## Test

`known_issue_a_leader_with_slow_links_costs_little_more_than_a_dead_one` in `crates/nexmoor-testbed/tests/simulation/resilience/degraded_devices.rs`.
