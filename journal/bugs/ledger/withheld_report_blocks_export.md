# A replica that withheld a listed report kept every export incomplete

A model found this while it debugged the test of overdue reports. A replica lists an id, and never supplies that report. After two periods, `export` exited with 3 for good, and the recorder asked no device for its history.

## Cause

The backlog of a failed replica counts until most replicas have been read since its first failure. Each valid index reset the time of that failure.

## Fix

Only a supplied report or a finished page resets it. The test is `a_replica_that_withholds_a_listed_report_keeps_no_export_incomplete`.
