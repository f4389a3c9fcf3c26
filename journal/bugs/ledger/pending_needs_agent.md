# Pending cycles stayed out of the ledger while the mesh was off

A model tester stopped `record` with cycles in `LEDGER.pending`, and then the mesh. A restarted `record` left them there, and `export` and `verify` exited with 0.

## Cause

The recorder touched the file only once it had the agent's manifest, although each pending file holds its own.

## Fix

It moves them without an agent. `export` and `verify` name pending cycles of their interval, and exit with 3.

## Test

`crates/nexmoor-ledger/tests/ledger/files.rs`: `pending_cycles_move_into_the_ledger_without_an_agent` had 1 of 3 cycles without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

None.
