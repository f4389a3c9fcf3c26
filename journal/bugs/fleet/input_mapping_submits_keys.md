# An array input that was a dictionary submitted its keys

Found by a model tester on running agents. `submit_input(frame.to_dict())` stored the row numbers, and was acknowledged. A fit settled at [1, 0] for [3, 1].

## Cause

The Python package enumerated any iterable.

## Fix

A mapping, a data frame or a set is a `TypeError` that names the input. `bytes` stays a sequence of numbers.

## Test

`python/tests/test_array_types.py`: `test_an_input_whose_iteration_yields_no_values_in_order_is_refused`, which failed without the fix.

## Cost

None.
