# A withheld table blocked an upgrade, and still blocks a recovery

**Found by.** The project itself: [Fleet changes](../../decisions/fleet-changes.md) or the manual listed it as a limit.

**Symptom.** A corrupt device listed a table in its report and never served it. The sites waited for it without end.

**Cause.** The proposer used every report that it had, and a derivation needs every listed table.

**Fix.** After a timeout, which doubles, the proposer leaves out the reporters that alone list a table of a stalled derivation, as long as the others still select something. Any such set of reports is safe. That ends the wait in an upgrade, which needs only a quorum of replicas.

**Why the rest stays.** A recovery needs every member's report, so the same step selects nothing there. In one history the reporter is honest, holds the only copy of an acknowledged input, and loses power after its report. In the other it is corrupt and has no such table. All others see the same messages, and must wait in the first. The operator decides by declaring it lost. A corrupt replica that leads an upgrade can also still choose reports that leave a silent device `missing`.

**Test.** `an_upgrade_goes_on_without_a_replica_that_withholds_its_table`, and `known_issue_a_recovery_waits_for_a_table_that_one_report_lists`.

**Cost.** A derivation that takes longer than a round timeout may start again with fewer reports.

**Closed.** A recovery now goes on without such a table, and disputes every entry of its region (`a_recovery_goes_on_without_a_table_that_one_report_lists`). See [No input is dropped or guessed in silence](../../decisions/input-losses.md).
