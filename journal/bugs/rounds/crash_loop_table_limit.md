# A leader's crash loop used up its tables

Found by a model tester on the release binary of 4e73ac9. After the loop had ended, six devices decided nothing for over 200 s.

## Cause

Signers durably keep 8 tables for each leader and round, and refused further ones in silence. The leader counted its batches in memory.

## Fix

The count starts from the leader's stored tables, and signers reply `Unable` at the limit. A leader at its limit refuses a roll call, so the next member leads it. For any other demand it closes a batch that repeats a stored table,
which counts against no limit and starts the round that resets it. That also works where every member is at its limit.
The last two batches, and not only the last, now wait for a pause in the records. With one, a restart loop in the simulator left its final boot to a second round, past 30 s.

Signers cannot drop a leader's earlier tables instead, since one may be locked.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/table_limit.rs`: all three tests failed without the fix. The script passes on running agents.

## Cost

One round without new records.
