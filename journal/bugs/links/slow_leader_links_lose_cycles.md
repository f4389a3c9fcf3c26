# A leader with slow links lost cycles

**Fixed.** Found by a model tester on 24 running agents. Frames to and from the first proposer took 2.2 s longer, and three cycles of 60 s in a row had no binding answer.

## Cause

A neighbor fails its test only after a whole local timeout. Below that it keeps leading and relaying, so every exchange of a round crosses its links.

## Fix

A device names a neighbor as [degraded](../rounds/restarting_leader_stops_rounds.md) while both the link's estimate of the round trip and the latest echo exceed the planned one by half a second (`topology/neighbors.rs`).
The estimate is a median that leaves out the agents' queues. The echo ends the state, since the estimate lags on an idle link.

## Failed attempt

A test whose echo exceeded the planned round trip by half of the shortest timeout was repeated at once, and three in a row made the neighbor [degraded](../rounds/restarting_leader_stops_rounds.md).
Delays of 0.2 to 2.2 s then gave simulated rounds of at most 7.8 s, and the script passed on running agents. But a simulated mesh on `hopping` lost the cycle after a partition.
A wider margin where frames collide, and ignoring echoes behind the device's own queue, ended that. `tolerates_interest_floods` then failed on 8 of 16 seeds instead of 5, which was not traced. So the change was left out.

## Test

`a_leader_with_slow_links_costs_little_more_than_a_dead_one` in `crates/nexmoor-testbed/tests/simulation/resilience/degraded_devices.rs`.
With delays of 0.2 to 3 s, a round takes at most 7.8 s, against 4.5 s after the leader's death. On running agents, the tester's script now has its binding answers after 5 to 7 s, with delays of 1 and 2.2 s.

A first limit grew with the timeouts of `hopping`, so running agents with a delay of 1 s still took 21 s. `a_leader_with_slow_links_is_also_found_where_frames_collide` covers that medium.

That test's delay of 0.3 s lay 20 ms below the limit, so the leader was not named, and the test passed by the luck of its seed: three of five seeds took 19 to 23 s against 10 to 12 s after a death. The margin is now 0.4 s, and seed 1 takes 12.5 s.

## Cost

One more test of a neighbor whenever its link becomes slow.
With MAC retries the estimate includes the radio's own queue, and half a second cost 60 healthy devices their cycle in `agents_settle_on_every_medium`. The margin is therefore seconds there.
A leader with a shorter delay is then passed over only after [a missed cycle](../rounds/stealth_firmware_stops_rounds.md).
