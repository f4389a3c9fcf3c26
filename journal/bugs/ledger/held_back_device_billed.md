# The neighbor of a corrupt leaf was billed for water that it did not get

A model tester corrupted a device with one neighbor. That neighbor's answers were `corrupt_neighbor`, and the ledger had it `settled`, with 2.3 m3 released in every cycle.

## Cause

A device holds itself back for any neighbor that it accuses. The ledger knew only the excluded ones, and one accuser excludes nobody.

## Fix

The replay returns the accusations in the certified table, and the ledger applies the weak-node policy to each accuser as if those neighbors were excluded. Cycles of part formats 1 and 2 keep the former rule, so that they verify. A format's number is not signed, so `verify` refuses an old one under a manifest that no old release can run, or after a cycle with the new one.

## Test

`crates/nexmoor-ledger/tests/ledger/offers.rs`: `the_neighbor_of_a_corrupt_leaf_is_held_back` counted the neighbor without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

One search for robust devices for each distinct set of accused neighbors. Accusations that change within a cycle needed [a further fix](repaired_neighbor_unbilled.md).
