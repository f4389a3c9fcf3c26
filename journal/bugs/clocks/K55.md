# Cycles that repeat after a backward step of all clocks have no water (K55)

Found by a model's review of the journal, and **still open**. After all clocks step back by n cycles that have had their rounds, no valve gets water for n cycles.

**Cause.** A cycle's number follows from the time, and at most one round of each cycle is binding, under any faults. Valves, bills and the ledger all rest on that.

**What was considered.**

- *Bind the number again.* That breaks the rule. A valve has already claimed that cycle, and a ledger has one entry for it.
- *Keep the former mesh time until the clocks leave the used cycles.* Both advance at the same rate, so that never happens.
- *Let the log decide an offset between the time and the numbers.* This would work. Every device, the ledger and the API convert with the manifest's schedule alone, so each would need the decided offsets, also for rounds that it has missed. It was not attempted.

**What changed.** Those cycles now have a round that binds nothing, so a state learns of the step, and [no longer settles on wrong heads](../state/clock_correction_refills_allotment.md) afterwards.

**Test.** `known_issue_cycles_that_repeat_after_a_backward_step_have_no_binding_round`.
