# Fast sensors stalled their region's batch

Found by a model tester on the release binary of 4e73ac9. Ten devices submitted twice a second, and the binding round used the previous cycle's readings of their whole region.

## Cause

The leader kept a chunk in its batch while one of its ten records was current. Signers keep four records for each device and evicted such chunks, and each fetched chunk evicted another.
By reading, signers also dropped a chunk after two rounds, while the leader still listed it.

## Fix

The leader lists a chunk only while the signers keep it: within three quarters of their capacity, and for two rounds. It sends the current records of an older one again, and streams nothing while a batch is being signed.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/records.rs`: `fast_sensors_displace_no_reading_of_their_region` forbids fetches of chunks, and got the sum 96 for 438 without the fix. `log/pool.rs` tests the age. The script passes on running agents.

## Cost

Under a stream, a quiet device's record is sent again after three records for each device of the region.
