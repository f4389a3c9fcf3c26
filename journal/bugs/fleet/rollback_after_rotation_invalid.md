# After a rollback, `verify` called genuine cycles invalid

A model tester upgraded a mesh of 0.1.0, rotated its operator key, rolled it back as the manual says, and upgraded it again, all with one ledger. Every later cycle was invalid, because "its operator key had been replaced".
4e73ac9 passed, so the [rule of order](../ledger/verify_former_operator_key.md) had caused it.

## Cause

That rule took any cycle of a later key as proof of a rotation, although the given manifest did not contain that rotation.

## Fix

Only a rotation that the given manifest has counts: one to its own operator key, or to a key of an earlier generation, whose manifest must already be an ancestor.

## Test

`a_rotation_that_a_rollback_has_undone_invalidates_no_later_cycle` in `crates/nexmoor-ledger/src/verification.rs`, which also covers the rule of order itself.

## Cost

Against a manifest from before a rotation, cycles of that manifest's own key are valid at any time. So verify against the current one.
