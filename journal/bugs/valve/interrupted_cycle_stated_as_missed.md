# A device stated that it had missed a cycle that it then granted

Found by a model tester, on real agents. Both neighbors of a device had clocks that were an hour ahead for 8 s of a window. The device got its allocation on time, claimed 2.8 m³ and lost power. The ledger had 0 as `released` and as `unconfirmed`, and `export` exited with 0.

**Cause.** The device followed its neighborhood until a poll ended. Any later cycle number closed the running cycle, so it signed `Missed`, and nothing withdrew that.

**Fix.** A cycle is closed only once it has lasted its length by the monotonic clock. One that the mesh time leaves earlier is kept, and resumes if the time returns.

[The corroborated time](claims_trust_own_clock.md) already stops the tester's trigger, since those neighbors report their own corrected time. My first test therefore passed without this fix. A short step of all clocks still showed the bug.

**Option.** Appending `Offered` when a closed cycle gets its allocation restores `released`, but the cycle stays stated as unclaimed, so a grant before a power failure would still not be `unconfirmed`.

**Test.** `a_cycle_that_wrong_clocks_interrupt_is_not_stated_as_missed`.
