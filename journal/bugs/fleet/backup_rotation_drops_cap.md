# A rotation from a backup printed a cap as retained, and removed it

Found by a model tester on running agents; 4e73ac9 has it too. A cap was planned and acknowledged after the backup. `rotate-key operator` on the backup listed it as retained, and the farm then got 4.6 m³ under a cap of 1.

## Cause

The command listed the agent's parameters without looking whether its own plan declares them. An operator rotation outranks every running version, so no agent refused it.

## Fix

If the running manifest is not older than the plan, the command refuses to remove a value that is in force, and names the parts, such as `links` or `stages`, that the rotation restores.
`--drop-parameters` proceeds, so a thief who adds a parameter cannot block the rotation. A parameter that a newer, pending plan removes is listed as dropped.

## Rejected

Refusing every difference. Undoing a thief's changes is what this rotation is for, and nothing tells them from the operator's own.

## Test

`crates/nexmoor/tests/agent/lineage.rs`: `a_rotation_from_a_backup_drops_a_later_parameter_only_on_request`.

## Cost

After a thief has added a parameter, the operator sets the values again.
