# A small element of any stage missed its bound

A model tester got a settled `admm` coefficient of 1.817585e-7 for an exact 1.818182e-7, under an `error_bound` of 7e-7, and in the simulator a capped share that was off by 5e-5.

## Cause

The [floor](small_head_rounded.md) applied to every processor. Iterations stopped at it. The allocation's searches stopped at 2e-10 of the mean share, and the first phase under caps rounds breakpoints to 38 bits.

## Fix

Every element reports its true relative bound if that is within the tolerance.

An iteration goes on until its smallest element is within the tolerance. If that would need an error below 1e-14 of the largest element, which a check cannot prove, it goes on to 1e-12, or until its bound stops falling. Above 1e-12, an element that is certainly not 0 gets no floor, and stays partial if time runs out. An element whose enclosure contains 0 keeps the floor, since it may be exactly 0. One that is computed as exactly 0, as under a lasso, does not prolong the iteration.

The searches without caps end at 1e-7 times the tolerance times the mean share. Under caps, the lossless second phase runs if a price is so close to one at which a share reaches its minimum that this share would miss the tolerance. It applies to [new plans](small_head_rounded.md#earlier-manifests).

## Test

`crates/nexmoor/tests/iterations/workflows.rs`: `a_small_coefficient_is_within_its_relative_bound`. `crates/nexmoor-processors/tests/reducers/accuracy.rs`: `a_small_share_is_within_its_relative_bound`.

## Rejected and remaining

Without any floor, one share at the end of its demand ramp would keep every head partial.

`Estimate::from_elements` cannot see the workflow, and assumes a tolerance of 1e-6. Under a smaller one, a custom stage's small element can now be partial where it was settled, also when an earlier cycle is exported; `from_elements_with_tolerance` avoids that. A negative `minimum` lets a capped share cross 0 within its ramp, which the test for a second phase does not see.

## Cost

An iteration with an element near 0 reduces its error by a further factor of 1,000 or more. An allocation under caps sometimes takes a second phase. The existing limits on the number of phases still hold.
