# A recorder skipped what a cut-off replica had held for over 90 minutes

A model tester cut off a device with its replica, and meanwhile restarted the recorder (`replicated_report_skipped_after_restart`) or moved the ledger (`late_report_unnoticed_after_move`). The report was in no export, and none had a note of it.

## Cause

The ledger stored one time up to which it had all reports, and advanced it once most replicas had been read. Every replica was then listed from 90 minutes before that.

## Fix

The table `delivery_holders` has the time of each replica that lags behind. A new ledger lists a replica from its start if that fails while most others answer, or if it joins later.

Storing the minimum over all replicas was rejected: one dead replica would make each start list a day of all the others.

## Test

`a_report_that_a_cut_off_replica_has_held_for_hours_reaches_a_restarted_recorder_and_a_new_ledger`.
