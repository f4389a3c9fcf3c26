# A dashboard made replicas drop reports that no ledger had

A model tester stopped the recorder for over 90 minutes, let a valve die, ran `nexmoor dashboard` through an agent for 12 s, and retired the valve (`dashboard_makes_replicas_drop_reports`). The ledger billed 1.5 of 6 m³, and `export` exited with 0.

## Cause

A replica that leaves its site does not hand over old reports which a recorder has passed. It took any request for its index as passing all earlier reports. A dashboard or a new ledger starts 90 minutes back, and has read none of those.

## Fix

A request states whether its reader keeps what it reads, which a dashboard does not. The replica keeps the range that such readers have passed without a jump, and omits only that.

Handing over everything was rejected. A plan that moves the 70 replicas of 4,000 devices would send about 50 MB in the background, and the new reports would wait for hours.

## Test

`a_handover_keeps_the_reports_that_only_a_dashboard_has_read_or_a_new_ledger_has_skipped`.

## Cost

After a restart of a replica, the range starts 90 minutes back, so a later handover also sends the older reports.
