# Dead collecting members cost a reading 34 to 90 s

Found by a model tester on the release binary of 4e73ac9. The mesh had 40 devices and was idle.

## Cause

A detour found a dead device's links failed one after another. A member forgot a record that it had forwarded to a dead one, and the backoff carried over to the next recipient.

## Fix

A device whose link fails under traffic tests the other links of that neighbor at once. A forwarded record is taken back when its recipient becomes unreachable, and a refusal or a failed link resets the backoff.
The tests alone were not enough: a report stops at a neighbor that has it, so their reports kept others from the source. A device that holds the whole evidence of a death now sends it to the neighbors that hold a part.

**Open:** on `hopping`, a simulated link takes about 7 s to fail. The death of 1, 2, 3 and 5 members took 29, 33, 41 and 48 s there, and 52, 117, 182 and 171 s before.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/failover.rs`: `a_reading_settles_in_time_after_the_death_of_collecting_members` took 11 to 22 s, and failed without the fix. `known_issue_the_death_of_a_whole_site_makes_a_reading_late_where_frames_collide` shows the rest. The script passes on running agents.

## Cost

Up to five short tests for each failed link, and more link reports. That was not measured on thousands of devices.
