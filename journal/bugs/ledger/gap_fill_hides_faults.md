# A recorder that filled a gap fetched no reports

A model tester moved the ledger (`gap_fill_hides_faults`). While the recorder fetched the last 90 minutes, it got no health or delivery report, and the metrics called a dead link good.

## Cause

Every chunk of any round came before all reports.

## Fix

Only the current cycle comes first. Older rounds, delivery reports and health reports share the remaining requests as 4 to 1 to 1.
Equal shares came first. They let 10 of 18 rounds of 4,000 devices expire behind a backlog of reports, which would have kept.

## Test

`new_reports_arrive_while_the_recorder_fills_a_gap_of_many_rounds` in `crates/nexmoor-ledger/tests/ledger/reports.rs`. The script passes with and without its trigger.

## Cost

A gap takes up to half as long again to fill while the other two have a backlog, so more of its oldest rounds may expire first. Until the first health reports arrive, a new ledger still counts an unreported link as good.
