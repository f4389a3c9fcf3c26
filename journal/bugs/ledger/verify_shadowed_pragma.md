# `verify` passed rewritten allocations

A model tester renamed the column `allocation`, added a forged one, and created a virtual table named `pragma_table_xinfo`. `export` billed the forged values, and `verify` exited with 0.

## Cause

`verify` took the column names from a function that a table of the file can shadow, and the values by position. `export` reads by name.

## Fix

The names come from the statement that returns the values. The [schema](verify_partial_index.md) is checked too.

## Test

`crates/nexmoor-ledger/tests/ledger/forgeries.rs`: `a_table_that_shadows_a_pragma_hides_no_rewritten_column` had 2 valid cycles without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

None.
