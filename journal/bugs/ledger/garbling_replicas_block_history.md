# Replicas that withheld every report kept the recorder from asking the device

A second reader saw that a test's fault had been changed after it had failed: from garbled reports at every replica to empty indexes. The former fault still failed, with 1 of 3 m³ billed.

## Cause

The recorder asks a device only while the replicas have no backlog. A listed report that fails stays a backlog until most replicas have been read to their ends, which never happened.

## Fix

Only the backlog of a replica that has not failed holds those requests back. The export still counts the other as missing.

## Test

`reports_that_every_replica_lists_and_garbles_are_fetched_from_their_device`, beside the changed one.

## The other changed test

The same commit ended a wipe at 420.2 s instead of 401 s. With 401 s, the valve still gets its cycle's round, and reports that from its empty disk before any round lists it as present. So its reports are never overdue, and the export is never incomplete.
That is right, and only misses the state that the test was written for. `a_valve_that_returns_within_a_cycle_on_an_empty_disk_does_not_keep_exports_incomplete` has that timing again, and asserts this report.
