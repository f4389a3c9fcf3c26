# `plan` accepted built-in statistics that stop all rounds

Found by a model tester on 30 running agents, in the [new check](../solvers/oversized_summary_stall.md). Neither 32 quantiles of 32 numbers nor 30 variances of 256 numbers from 1 to 100 got a round.

## Cause

The check merged two samples, 1/3 and 2/3. A quantile's term grows with the number of distinct values. And limits that exclude both samples clamped them to one exact, short number.

## Fix

It merges one pseudo-random input within the limits for each device of the largest region. That also covers a custom reducer whose terms grow with the contributors.

## Test

Both tests in `crates/nexmoor-testbed/tests/simulation/resilience/collecting/summary_size.rs` failed without the fix.

## Cost

`plan` calls each `map` once for each device of a region. It is still an estimate: a custom term may be larger for inputs that no sample resembles.
