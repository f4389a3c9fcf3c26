# Water that followed a neighbor's repair was not billed

Found by a model tester on running agents. A corrupt leaf held back its neighbor in the binding round, and was repaired within that cycle. The neighbor then got 2.3 m3, the ledger released 0, and `export` and `verify` exited with 0.

**Cause.** The agent labels the binding round by its current accusations, and the ledger used [those in the round](held_back_device_billed.md). A receipt did not state the label.

**Fix.** A receipt counts the stages that an accusation has withheld since their arrival, and that decides the row. Summaries omit such a device, and the recorder asks it until its cycle has ended.

**Test.** `a_held_back_device_counts_if_its_neighbor_is_repaired_within_the_cycle`, with and without a summary, failed without the fix. The tester's script passes on running agents.

**Rejected.** Omitting withheld stages from the receipt needs no new field, but would delay each such recording until the cycle's end.

**Remaining.** A device that only a neighbor confirms still follows the round's accusations. A device whose latest fetched receipt is withheld stays held back until a later one arrives, and `export` does not list it meanwhile.

**Cost.** One byte in a receipt. Each cycle with such a device is corrected at least once, also if its rows stay the same.

**Closed.** The ledger bills [reports](../../decisions/billing.md), and a held-back device without one is unconfirmed: `a_held_back_device_is_unconfirmed_until_its_own_report_arrives`.
