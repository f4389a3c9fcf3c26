# `Deployment` truncated some arrays to integers

Found by a model tester on the release binary of 4e73ac9. A column of a pandas table, of dtype object, was written as integers, and the mesh settled 59% off. Big-endian and float16 arrays did the same, and float32 gave an invalid file.

## Cause

The array went to `scipy.io.mmwrite` with its own dtype.

## Fix

Dense and sparse arrays are converted to float64. Complex arrays and masked entries are refused, since that conversion would drop a part of them.

## Test

`python/tests/test_array_types.py`, all of whose cases failed without the fix.

## Cost

None.
