# `verify` passed a cycle that was forged with a former operator key

A model tester planned a private mesh with a stolen, rotated operator key, and copied one of its cycles into the ledger.

## Cause

Any manifest that the recovery key had ever vouched for was accepted.

## Fix

A stored manifest of a former key must be an ancestor in the given manifest's key history. A forger needs device keys of its own, which changes the manifest's state.
Manifests from before that history cannot be told apart, so a cycle of a former key is also invalid if it begins after the first cycle of a later key, unless that round lists it as used, as after a jump of the clocks.
The order alone would not do: a forger could replace every cycle since the rotation.

## Test

`crates/nexmoor-ledger/tests/ledger/forgeries.rs`: `a_manifest_of_a_former_operator_key_must_be_an_ancestor_of_the_given_one`, which fails without the check. The tester's script passes on running agents, with and without its trigger.

## Cost

Cycles that really ran under a thief's manifest, or under one that a restored plan directory lacks, are invalid against the rotated manifest. They verify against their own. Forged cycles from before the rotation still pass if they claim a version from before the key history, which only upgraded meshes have.
