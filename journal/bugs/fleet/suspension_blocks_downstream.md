# One suspended device blocked every reader of an iteration

A model tester suspended one of 10 devices. A `max` of the tutorial's `smoothing` was then `not_counted` at all others.

## Cause

A cell's reduction evaluated the upstream stages of all its devices. An excluded or suspended device has no value in an iteration, and its error failed the cell, although a reducer reads only contributors.

## Fix

At a device without an input, an upstream error fails only an operand that reads it. `out_of_range` still fails the reader, as the manual promises. The device's own answer is unchanged. It applies to [new plans](../solvers/small_head_rounded.md#earlier-manifests).

## Test

`crates/nexmoor/tests/iterations/custom_stages.rs`: `a_stage_that_reads_an_iteration_settles_without_an_excluded_device`.

## Cost

None. Code that indexes `Member::upstream` at such a device reads NaN, which makes its stage `processor_error`.
