# `verify` passed an index that doubled the export

A model tester replaced `cycles_by_time` by a partial index with extra entries. `export` listed each cycle twice.

## Cause

SQLite's integrity check does not count a partial index's entries, and `verify` used other queries than `export`.

## Fix

`verify` compares each table's kind, columns, types and key with those of a new ledger, and refuses partial indexes on them. Every query then sees the verified rows. Running `export`'s query once would not do, since a forged index can answer each interval differently. The user's own tables, views and full indexes still pass.

## Test

`crates/nexmoor-ledger/tests/ledger/forgeries.rs`: `a_partial_index_with_extra_entries_fails_verification` and `a_changed_column_type_fails_verification` failed without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

A user's partial index on a ledger's table must be dropped before `verify`.
