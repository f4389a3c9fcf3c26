# `from_irrigation` took a mapping's keys as the recharges

Found by a model tester on running agents. With integer nodes and `{node: recharge}`, the mesh settled on 2.11 m in place of 18 m.

## Cause

The function iterated over its argument.

## Fix

A mapping is read by node. A missing or unknown node is an error that names it.

## Test

`python/tests/test_array_types.py`: `test_a_mapping_of_recharges_is_read_by_node`, which failed without the fix.

## Cost

None.
