# The example controller deleted a report that its agent refused

A model tester's lead. After a 409 or a 422, the controller logged the volume and deleted its file. That was the only record of water under a claim that the agent had lost with its disk.

## Fix

The report stays as `CLAIM_ID.refused`, for the operator.

Sending it again as outage water was rejected. The agent may have stored and replicated it before it lost its disk, and the ledger would then bill it twice.

## Test

`test_a_refused_report_stays_on_the_disk_and_is_not_sent_again`.
