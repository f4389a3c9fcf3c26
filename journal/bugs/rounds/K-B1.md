# A benchmark showed a settled mean that was off by 4e-5

The published table had it for `valley` at 4,000 devices. A model tester traced it to the reference: without one device, the product's mean was right to 1e-16.

## Cause

That device was absent, and its input was never acknowledged or received. The reference left out only excluded devices.

## Fix

If the number of contributors differs, the reference leaves out the absent devices without an acknowledged input. The row in the performance page had already been measured again, and shows 4e-16.

## Test

`experiments/sums/tests/methods.rs`: `the_reference_leaves_out_an_absent_device_without_an_acknowledged_input`.

## Cost

None; the product is unchanged.
