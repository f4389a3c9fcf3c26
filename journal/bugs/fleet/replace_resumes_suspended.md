# Replacing a device resumed it

Found by a model tester on running agents. A suspension was acknowledged between `rotate-key` and `update-manifest`, and survived the switch. A later `plan --replace` of that device resumed it silently.

## Cause

Such a list [has no valid order](rotation_loses_retained.md), so only the checkpoint carries it. The succession matched its devices by key, and only a stored order restored the names.

## Fix

The manifest lists each former key of a replaced device, with the device that now has its name (`Lineage::replaced_keys`). A report suspends the replacement of a suspended key. The list accumulates, since any manifest may be skipped.

## Test

`crates/nexmoor/tests/agent/order_history.rs`: `a_replacement_keeps_a_suspension_that_was_acknowledged_during_a_rotation`, which was an expected failure before the fix. The tester's script passes with and without its trigger.

## Rejected and remaining

Names in the stored index would cost the manifest nothing. But a disk of an earlier release lacks them, so council members would report different checkpoints.
A plain field added a byte to every manifest and changed its digest. Two simulations then failed, `retiring_a_dead_device_lets_a_mesh_without_replicas_settle` with a running device `missing`, and `per_device_jacobi::tolerates_huge_rounds` on its traffic limit. The cause was not examined, so they may show rare faults. An empty list now takes no byte.
A recovery has no checkpoint, and [still loses such a list](replace_loses_rotated_quota.md).

## Cost

A field in manifest format 4, of about 10 bytes for each replacement until that name is retired.
