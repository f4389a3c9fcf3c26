# The later stages of a replaced round could be omitted

The manual admitted that the ledger lacks the later stages of a round that is replaced during an iteration, and that nothing proved their absence.

If the round was replaced, those results never existed, so there is nothing to record. Finishing it [beside the next](../../decisions/ledger-file.md#a-round-that-is-replaced-during-an-iteration) would make both late.

The omission of a result that did exist needed all reachable holders, or an edit of the file, and `verify` exited with 0. A [receipt](../ledger/released_after_cycle_end.md) lists the stages that its device has offered.
`verify` now exits with 3 if a stored receipt names a stage that the certificates lack. A receipt that was signed before that stage finished does not show it.

`crates/nexmoor-ledger/tests/ledger/forgeries.rs`: `a_receipt_exposes_the_omission_of_a_later_stage` reads a field that the fix added. It costs nothing beyond the receipts.
