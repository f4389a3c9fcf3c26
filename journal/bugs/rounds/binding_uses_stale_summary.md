# A binding round used a whole region's summary of the previous cycle

Found by a model tester on a build between 0.3.0 and 0.4.0, in [the same partitions](roll_call_skips_poll_after_partition.md) with a suspension.

## Cause

The root counted a region as heard if any held summary had the roll call, but proposed the best one for the current suspension list, which was of the old batch.

## Fix

The summary that the root selects must hold a current roll call itself. Otherwise the root asks for another, and the region counts as unheard. Old summaries expire.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/undecided_rounds.rs`: `no_region_is_counted_on_a_batch_from_before_the_end_of_the_window`, in which 27 of 30 devices were stale without the fix. The script passed once on running agents.

## Cost

One more summary after such a change.
