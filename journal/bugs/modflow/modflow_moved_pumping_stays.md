# The return flow of a replaced well stayed at the model's rate

Found by a model tester on running agents. MVR moved 40% of each well's extraction into a canal. With a third of the model's pumping allocated, heads settled 0.6 to 1.55 m above MODFLOW's, and `measure_error_m` reported 0.

## Cause

The importer replaces a well by adding an opposite one without a mover, so the original goes on feeding MVR. The probes for the valid range and `measure_error_m` add their wells in the same way, and so never saw a change.

## Fix

`import_model` refuses to replace a well of a package with `MOVER`, and names the cell and two remedies.

## Rejected

Refusing only wells that move water in the model would miss one whose own rate is 0. Making the return flow follow the allocation needs a device's share at the receiving cells, which a routed stream makes nonlinear.

## Test

`python/tests/test_modflow_errors.py`: `test_a_well_with_a_return_flow_is_not_replaced`.

## Cost

Such a model must be edited, also where MVR moves only other wells of the package.
