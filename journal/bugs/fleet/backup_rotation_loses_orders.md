# A rotation from a backup deleted the orders of a later daily key

Found by a model tester on running agents. A cap and a suspension were signed by a daily key that is newer than the backup. `rotate-key operator` from that backup printed both as retained, and a later epoch lost them.

## Cause

The former keys and the retained signatures came from the backup's keys alone. So every disk deleted those orders, and only the checkpoint held their values.

## Fix

A rotation retains the signatures that the running manifest accepts. If it does not descend from that manifest, it also takes over its keys as former ones and its floor, and revokes the orders of the parameters that it narrows (`OrderRules::from_running`). A thief may have signed that manifest, so a floor above 2⁶¹ is ignored.

Reading showed a relative: an ordinary plan from a backup removed a later parameter, and its value, without notice. An agent now refuses a manifest that removes or narrows a parameter without raising the floor.

## Test

`crates/nexmoor/tests/agent/order_recovery.rs`, on agent processes: `an_epoch_keeps_the_orders_of_a_key_that_the_rotated_backup_lacks` lost both orders without the fix. `a_plan_from_a_backup_drops_no_parameter_that_the_backup_lacks` shows the refusal.

## Remaining

A backup's plan that raises the floor for another reason, such as an epoch, passes that check.

## Cost

A variant of `DescentError`.

Closed by [compare-and-swap](../../decisions/operator-commands.md): no recovery reads stored commands any more, and an epoch asks the operator for the values.
