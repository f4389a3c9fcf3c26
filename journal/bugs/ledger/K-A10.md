# A plain copy of the ledger can be damaged or old

The manual admitted both. Neither has a fix in the recorder.

A program that copies a file without SQLite's lock reads its pages at different times, and the recorder can neither see nor delay it. Replacing the whole file for each cycle would rewrite
0.6 MB for every earlier cycle, and break open connections. Such a copy is not silently wrong: `verify` checks the pages, the [schema](verify_partial_index.md) and every row. `VACUUM INTO` takes the lock.

An old copy has exactly the bytes that the ledger had at that time, when it had to pass. So only the caller can say how far it must reach, which is `--before`. `verify` prints the last cycle's time.
`a_ledger_that_ends_before_the_requested_time_fails_export_and_verification` in `crates/nexmoor/tests/cluster/ledger.rs` tests that.
