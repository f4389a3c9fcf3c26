# A ledger of 0.2.0 did not open on read-only storage

A model tester mounted a closed ledger of commit 7fad743 read-only, and got "unable to open database file".

## Cause

That release left the file in WAL mode, in which even a reader creates files.

## Fix

If a reader fails in that way and no log or journal has content, it opens the file as immutable.

## Test

`crates/nexmoor-ledger/tests/ledger/files.rs`: `a_closed_ledger_in_wal_mode_opens_where_no_log_can_be_created` failed without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

None.
