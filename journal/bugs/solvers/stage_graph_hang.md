# A stage graph with many paths hung the agents

A model tester planned 44 stages that each read the two preceding ones. The agents stopped replying.

## Cause

Three functions recursed once for each path: the evaluation of a device's upstream values, the planner's count of preceding phases, and the hash of a stage's lineage. The tester named the first two. The test still hung after their fix, and a stack trace showed the third: in a round without contributors, no stage has a phase that ends the recursion.

## Fix

Each of them computes a stage once. The results are the same.

## Test

`crates/nexmoor/tests/iterations/workflows.rs`: `a_stage_graph_with_many_paths_settles`, which ran for over five minutes with only the first two fixed.

## Cost

None.
