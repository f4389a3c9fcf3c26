# A reducer's map saw an empty context

A model tester's `map` read `context.inactive`, and settled on 0 devices beside a suspended one, where there were 4.

## Cause

A reducer ran in the pre-aggregation unless it declared otherwise. The round's inactive devices, cycle and contributor count are unknown then, and only a parameter gave an error.

## Fix

The default is the safe one: a reducer is pre-aggregated only if `allows_pre_aggregation` returns true, as the built-in ones do. It applies to [new plans](small_head_rounded.md#earlier-manifests).

## Test

`crates/nexmoor/tests/iterations/custom_stages.rs`: `the_map_of_a_reducer_sees_the_inactive_devices`. The reducer of the existing `a_map_that_reads_a_parameter_runs_after_the_census` now opts in, and its assertions are unchanged.

## Rejected and remaining

The fields of `Context` are public, so a read cannot fail. Running `map` on a second, invented context would miss some reads. Inverting the default of `needs_census` would change how recorded rounds of custom programs are recomputed.

## Cost

A custom reducer without upstream stages takes one more phase until it opts in. The planner's prediction does not count that phase.
