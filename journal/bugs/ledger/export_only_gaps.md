# `export` listed no gap in an interval without a recorded cycle

A model tester exported only an outage, and only the time after the recorder had stopped. Both exited with 1.

## Cause

The columns came from the interval's cycles, and `export` gave up without any.

## Fix

They then come from the cycles around the gap.

## Test

`crates/nexmoor-ledger/tests/ledger/files.rs`: `an_interval_without_a_recorded_cycle_exports_its_gap` failed without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

None.
