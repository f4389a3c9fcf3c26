# The answer to an old poll bound a later cycle

Found by a model tester on the release binary of 4e73ac9. With `input_replicas = 0`, a device answered the poll of a round that stayed undecided, was cut off, and acknowledged a newer input. A later binding round omitted that.

## Cause

An answer named only its round, which can outlast cycles.

## Fix

The fix of [K-A5](K-A5.md) covers it: an answer states its time, and one from before the window's end binds no cycle. The script passed with that alone. Records of an unbound cycle now also [expire](roll_call_skips_poll_after_partition.md) at an honest leader.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/records.rs`: `an_answer_to_the_poll_of_an_earlier_cycle_binds_no_cycle`. It was written after the fix, and not run without it.

## Cost

One more round in such a cycle.
