# `record` panicked if its log was on the full disk

A model tester redirected the output to the ledger's disk, and filled that. `record` exited with 101 within a minute.

## Cause

A failed write of a progress line ended the command, and `eprintln!` panics. The warning named a random temporary file, so it counted as new and was printed every 5 s.

## Fix

`record` ignores output errors other than a closed pipe. A warning repeats only if the ledger's error changes, or the pending directory fails or recovers.

## Test

`crates/nexmoor-ledger/tests/ledger/files.rs`: `a_lasting_write_failure_is_reported_once` failed without the fix. `crates/nexmoor/tests/cluster/ledger_output.rs` records with its output on `/dev/full`. The tester's script passes on running agents, with and without its trigger.

## Cost

Lines that are printed while the disk is full may be lost.
