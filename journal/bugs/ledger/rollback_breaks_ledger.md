# A rollback made genuine cycles invalid, and stopped `record`

A model tester followed the rollback to 0.1.0, which issued manifest version 2 a second time. `verify` refused the cycles of the first version 2, and after the next upgrade `record` exited.

## Cause

The ledger held one manifest for each version, and `verify` required it to equal the given one.

## Fix

The ledger holds several: the column `version` of each further one is 2^32 higher. A cycle's certificates sign their manifest's digest, and so select it. `record` warns once.
The comparison with the given manifest protected nothing, since a holder of the current operator key can choose any other version. [Former keys](verify_former_operator_key.md) have their own check.

## Test

`crates/nexmoor-ledger/tests/ledger/files.rs`: `a_ledger_continues_under_another_manifest_with_the_same_version`. The tester's script passes on running agents, with and without its trigger.

## Cost

Reading a cycle of a reissued version verifies its certificates. Two test clusters with the same seed count as one mesh.
