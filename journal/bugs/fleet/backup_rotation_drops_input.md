# A rotation from a backup counted a silent device's older input

Found by a model tester on running agents. The mesh had changed to `input_replicas = 0` after the backup. The rotation settled on the table's input of a device that had acknowledged a newer one on its own disk.

## Cause

The backup's lineage did not know of a manifest without replicas.

## Fix

A rotation takes the last such version from the agent's manifest too, but none above that manifest's own.

## Test

`a_rotation_from_a_backup_counts_no_silent_device_of_a_mesh_without_replicas` in `crates/nexmoor/tests/agent/lineage.rs`.

## Cost

A thief can make the silent devices `missing` at the rotation. A rotation that reaches no agent still has only the backup's lineage, and warns.
