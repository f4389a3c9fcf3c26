# A running recorder did not correct a restored ledger again

A model tester suspected it from the code. In the test below, a ledger was restored from a backup that preceded a correction. It then billed 24 of the 36 devices that had had their water, until the recorder was restarted. `export` did name the other 12.

**Cause.** The recorder remembered that it had finished correcting the cycle, and never read it from the file again.

**Fix.** It notes the size of each cycle's evidence, which grows with each correction, and compares those sizes with the file every 30 s. A cycle whose size has changed is read again.

**Rejected.** Forgetting the corrections when the file loses a cycle would miss a backup that lacks only a correction.

**Test.** `a_running_recorder_corrects_a_restored_ledger_again`, which failed before. It has a real recorder and file, and simulated agents. A model tester confirmed the fix on running agents.

**Cost.** One query for each cycle of the last 90 minutes, every 30 s.
