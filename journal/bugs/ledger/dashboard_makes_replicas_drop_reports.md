# A dashboard made replicas drop reports that no ledger had

A model tester stopped the recorder for over 90 minutes, let a valve die, ran `nexmoor dashboard` through an agent for 12 s, and retired the valve (`dashboard_makes_replicas_drop_reports`). The ledger billed 1.5 of 6 m³, and `export` exited with 0.
Another tester restored a ledger's backup after a plan had replaced a dead valve and moved the sites (`handover_drops_reports_of_backup`). It billed 1.1 of 4.5 m³.

## Cause

A replica that left its site did not hand over old reports which a recorder had passed. It took any request for its index as passing all earlier reports, although a dashboard or a new ledger starts 90 minutes back.

## Fix

A replica hands over every report, newest first.

My first fix kept the omission, to save airtime. A request stated whether its reader was a ledger, and the replica kept the range that such readers had passed. That passed the first script, and could not pass the second: no reader can promise that its ledger will never be restored. I deleted it.

## Test

`a_report_that_a_reader_has_passed_outlasts_its_replicas_and_reaches_a_restored_ledger`. It replaces `a_handover_omits_only_old_reports_that_a_recorder_has_passed`, which asserted the omission.

## Cost

By count, a full replica of a mesh with a valve at each of 4,000 devices sends about 500 kB to two others, in the background and over about an hour. Before, it sent a twelfth of that. A retired replica has only until the switch, so it may not reach its oldest reports.
