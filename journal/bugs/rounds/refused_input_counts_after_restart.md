# An input that got a 507 counted after a restart

Found by a model tester on the release binary of 4e73ac9. The first-start token was a bind mount, so it could not be unlinked. An input got 507, "the previous value stays", and counted after a restart.

## Cause

The writer removed the token after the state was durable, and reported a failed removal as a failed write. The same tester noted a second way to that effect: after a failed `fdatasync`, the zeros that erase the refused state were not synced.

## Fix

While a token remains, the writer stores only the state with which the agent started, which holds no submission. Other states follow the removal.

The zeros are synced and read back. If that fails too, nobody can know what the disk holds, so the reply is 503 `write_uncertain`, which means that the value may be stored.

## Test

`crates/nexmoor/tests/agent/refused_writes.rs`: `an_input_is_not_stored_while_the_token_cannot_be_removed` and `a_write_whose_erasure_is_not_durable_is_not_reported_as_refused`. Both failed without the fix. No real power cut was produced.

## Rejected and remaining

Writing the previous state back after the failure can itself fail. Removing the token first would let a crash leave neither the token nor a state.

## Cost

A new error code. A device whose token cannot be removed still stores nothing, and its status names the file.
