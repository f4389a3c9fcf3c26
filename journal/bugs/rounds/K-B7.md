# A recovery trusts a table that only one disk holds

**Found by.** The project itself: [Fleet changes](../../decisions/fleet-changes.md) or the manual listed it as a limit.

**Symptom.** If no site member holds the checkpoint's table, or too few council members are intact, the newest input in any reported table is taken. A corrupt reporter can supply it.

**Attempts.** [The review](../../decisions/fleet-changes.md#what-the-review-changed) tried a bound from T3, which is in force and rejects such an input while 12 of 15 site members remain. It also weighed signed entries, a majority and the device's own disk.

**Why it stays.** Take two remaining disks A and B, and a device D whose disk is lost. In one history B and the lost members stored D's input y, which was acknowledged while A lagged at x. In the other, x is the latest, and B is corrupt and reports y. Every report and table is the same, since a table holds no signature of D. The first needs y, and the second x. Storing D's 64-byte signature with each entry would separate them, but not in the tables that exist, and it changes the table format. That was not built. The entry is `missing` until D reports or is suspended, and a new input of D replaces it.

**Test.** `known_issue_a_recovery_takes_an_input_that_only_one_corrupt_report_holds`.

**A dropped attempt.** It marked an input that only one disk reports, and discarded it if the device's disk then showed another. A simulation without a corrupt device thereby lost an acknowledged input whose device returned on an old disk, although an epoch must keep every input that some disk holds.

**Closed.** An input with fewer than `witness_count` holders is disputed, and only its device can settle it (`a_recovery_disputes_an_input_that_only_one_corrupt_report_holds`). See [No input is dropped or guessed in silence](../../decisions/input-losses.md).
