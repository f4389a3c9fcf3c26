# A delivered cycle was refused if an iteration preceded the allocation

A model tester listed a `push_flow` mean before an allocation that does not read it, and had the round replaced. 18 m3 were delivered, and never recorded.

## Cause

A round was refused if any stage up to the allocation's index was unfinished, but independent stages run in parallel.

## Fix

Only the allocation and the stages that it reads must have finished. An allocation with a custom cost, which has its own processor name, is recognized by its setting `quota`, so it also gets `allocated` and `released`. A workflow without one needs any finished stage.

## Test

`crates/nexmoor-ledger/tests/ledger/offers.rs`: `records_the_allocation_of_a_replaced_round_whose_iteration_comes_first` and `a_stage_with_a_quota_under_another_processor_name_is_the_allocation`, which fail under the former rules. The tester's script passes on running agents, with and without its trigger.

## Cost

The export of a custom allocation by farm or cycle has two more columns.
