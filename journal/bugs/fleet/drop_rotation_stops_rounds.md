# A rotation with `--drop-parameters` stopped the rounds

Found by a model tester on running agents. Six of 40 devices were dead and replaced in their committees. The rotation returned to the planned committees, and no round followed.

## Cause

The flag skipped the agent, so the rotation avoided no device, and a new operator key is exempt from the readiness check.

## Fix

The command always asks the agent. With the flag it goes on without an answer, and warns.

## Test

`a_rotation_that_drops_the_parameters_reads_the_running_mesh_too` in `crates/nexmoor/tests/agent/lineage.rs` shows that the agent is read, by the schedule.

## Cost

With the flag, the command waits for an unreachable agent until its timeout.
