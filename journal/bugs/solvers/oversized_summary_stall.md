# Large statistics stopped the log

Found by a model tester on the release binary of 4e73ac9. With 40 `variance` stages on 256 numbers, no round was decided.

## Cause

A summary holds the pre-aggregations of all stages, and the transport drops an item of over 256,000 bytes.

## Fix

`plan` evaluates each pre-aggregation on [sample inputs](../planner/summary_size_underestimated.md), and refuses a total above 250,000 bytes.
Agents still drop an oversized item in silence. So an existing manifest, or a custom reducer whose terms exceed those of the samples, can still stall in this way.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/limits.rs`: `the_planner_refuses_statistics_that_exceed_one_summary`.

## Cost

`plan` calls a custom reducer's `map` and `merge`.
