# Block Jacobi outlasted the cycle

A model tester set `block_jacobi` on a stiff system. With a period of 60 s no head ever settled, and with 300 s they settled after the cycle.

## Cause

Its attempts were limited in number, but not in time. The limit of the other iterations ignored the input window.

## Fix

All iterations end at 90% of the cycle after its input window. `block_jacobi` charges each attempt its timeout and a phase, and turns to `direct` when no time is left. It applies to [new plans](small_head_rounded.md#earlier-manifests).

## Test

`crates/nexmoor-processors/tests/linear/small_values.rs`: `the_attempts_of_block_jacobi_end_within_the_cycle`.

## Cost

With the default period, iterations have 252 s instead of 255 s.
