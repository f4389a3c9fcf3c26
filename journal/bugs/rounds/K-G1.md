# The fault search leaves out a schedule that failed

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; nothing was run.

**Symptom.** One seed had a council of two decide a round twice, after one empty and one old disk. Commit 09423ea then kept the search from generating that schedule.

**Cause.** The [bug itself](K-B2.md) is open.

**State.** `are_faults_tolerated` in `crates/nexmoor-testbed/src/search/assumptions.rs` still has the exemption. The schedule is now the expected failure `known_issue_an_empty_disk_and_an_old_one_of_two_decide_no_round_again`, and a known issue in the README.

**Closed** with [that bug](K-B2.md). The fault search includes the schedule again.
