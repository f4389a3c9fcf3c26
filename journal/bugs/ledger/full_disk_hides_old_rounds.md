# A holder with a full disk served none of its old rounds

A model tester stopped the recorder until 30 rounds had moved to `archive.rounds`, and filled the holders' disks (`old_rounds --full`). The recorder got none of those 30, although their files were intact, and `export` exited with 3.

## Cause

A read was one more request to the archive's thread, which takes one at a time and repeats a failed append until it succeeds.

## Fix

Reads are polled apart from writes, and run on a thread of their own. A read waits only for the write of an old round, which is never repeated.

## Test

`an_old_round_is_served_while_the_log_cannot_be_written`.
