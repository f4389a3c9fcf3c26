# Delivered cycles were "proven" to have had no round after a jump of the clocks

A model tester set all clocks an hour ahead for one cycle. The recorder then skipped every cycle, and `verify` called them `no_round`: 72 m3 were delivered, and 9 exported.

## Cause

Two consecutive rounds were taken as proof for all cycles between theirs. That holds only up to the second round. Later rounds may bind those cycles once the clocks are back.

## Fix

A proof now reaches the ledger's latest round under that manifest, whose cycle must be a later one. A list of used cycles absorbs gaps, so a binary search finds the round that first lists the cycle, and no unrecorded binding round may precede that one.
The recorder always fetches a cycle that a certificate or its agent names, which unrolls the chain of binding rounds whatever their cycles. Without `--before`, gaps end at the latest round's cycle.

A first design also compared cycles with the reader's clock. That fails once the jump's target has passed. A ledger that ends during the jump has the same bytes as one of a mesh that had an outage, so `no_round` holds up to the last recorded round.

## Test

`crates/nexmoor-ledger/tests/ledger/clocks.rs`: `records_the_cycles_between_a_jump_ahead_and_its_target` and `cycles_that_were_bound_after_a_jump_back_are_not_proven_roundless`. Both fail with the former proofs. The tester's script passes on running agents, with and without its trigger.

## Cost

A gap reads all rows of `cycles` and a logarithmic number of certificates. An old gap becomes `not_recorded` if the list absorbed it while no recorder ran. A restarted recorder asks again for absorbed gaps of the last 90 minutes.
