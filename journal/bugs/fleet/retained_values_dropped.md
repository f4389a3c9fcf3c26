# A rotation reported values as retained that its switch dropped

Found by a model tester on running agents. An earlier rotation with `--drop-parameters` had been written and never submitted.

## Cause

The second rotation inherits the first one's revocation, and its summary judged each value by its version alone.

## Fix

If the agent's manifest precedes that revocation, the command warns, and lists the values as dropped. They are still dropped, since another agent may have the first rotation.

## Test

`a_rotation_reports_what_a_pending_one_drops` in `crates/nexmoor/tests/agent/order_history.rs`.

## Cost

None.
