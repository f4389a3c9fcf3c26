# A restarted device waited for up to 47 s, since an unchanged entry has no tag

Found by a model tester, on 36 real agents in shards of 12 with the profile `wisun` (`restarted_device_misses_poll_outcome.py`).
Three devices restart in the window, and the binding round holds their records. They are cut off before its outcome, and an extra round follows.

| run | settled after the end of the cut |
| --- | --- |
| a cut of 15 s | 46 s |
| a cut of 45 s | 33 to 34 s |
| the same without the extra round | 0.6 s |
| the same with the extra round, at commit cc3574b1 | 3 s |

The promise is 30 s. The devices answered `catching_up` meanwhile, so no answer was wrong.

**Cause.** An unconfirmed boot fetches its entry only if a short tag matches one of its records. Since [an unchanged entry has no tag](../../decisions/way-down-bytes.md#the-tags), nothing matched in the extra round's outcome.
The device then depended on repeating its record, which waits for the expiry of its receipt and for its backoff.

**Fix.** Such a boot also fetches if its entry is unchanged in a round whose inputs were fixed at least a batch interval after its first record. That record is then in the full poll, or it is lost.
In the second case, the reply states an earlier boot, and the fetch ends. A device that restarts after that round fetches nothing, and a confirmed device is not affected.

The script's devices then settled after 2 to 4 s, with both cuts. The fetch's cost in a large mesh with many restarts was not measured.

The comparison uses the mesh time. A clock that is behind costs a needless fetch, and one that is ahead leaves the device to its repetition.

**Test.** `a_restarted_device_that_has_missed_the_full_polls_outcome_fetches_its_entry`.

**Safety.** The tester also read the field's safety argument against D4 and D5, and found no gap. Four histories of 48 to 60 real agents with shards, ten minutes each, had faults at the collecting sites and extra rounds after missed outcomes.
Their 110 rounds showed no wrong value and no lost acknowledged input. One reading from the window missed its binding round while its collecting leader's links were cut, which is a known issue.
