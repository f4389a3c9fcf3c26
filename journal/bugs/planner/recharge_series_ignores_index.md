# A pandas Series of recharges was read by position

Found by a model tester on running agents. `from_irrigation` got a Series indexed by node, in another order than the graph's. A head settled at 36.6 m for 51.1 m.

## Cause

A Series is no `Mapping`, so the [fix for mappings](recharge_mapping_uses_keys.md) missed it. The aquifer and the arrays of `from_workflow` lost their labels in the same way.

## Fix

Each axis of a pandas object whose labels are the nodes is put into the graph's order. Labels that are only partly nodes are refused.
Unnamed integer labels may be row numbers: they keep their order, as in earlier releases, and are refused if they are also the nodes in another order.

## Test

`python/tests/test_array_types.py`: `test_pandas_objects_are_read_by_their_node_labels` and `test_ambiguous_labels_are_refused` failed without the fix. `test_a_series_with_row_numbers_keeps_its_order` guards earlier programs.

## Cost

A program with ambiguous labels must add `.to_numpy()` or `.loc[list(graph)]`.
