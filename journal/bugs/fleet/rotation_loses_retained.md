# A value that was set during a rotation was lost with the retained one

Found by a model tester on the release binary of 4e73ac9. A cap and a suspension were acknowledged between `rotate-key` and `update-manifest`. After the switch the cap had its default, and nobody was suspended. The tester also noted that `--drop-parameters` printed "none" and kept what operator.key had signed.

## Cause

After a change of keys, the succession discarded the decided values and took only orders with a retained signature. The devices had replaced those by the later orders. `--drop-parameters` only retained no signature, and operator.key needs none.

## Fix

The decided values cross a rotation in the checkpoint, like any fleet change, unless a version exceeds 2^62. So they no longer depend on the agent that `rotate-key` reads. The retained signatures still serve for undecided orders, and for an epoch that has lost the checkpoint.
`--drop-parameters` drops the checkpoint's values, and revokes all orders below a new floor.

## Test

`crates/nexmoor/tests/agent/order_history.rs`: `orders_that_are_acknowledged_during_a_rotation_stay_in_force`, through two rotations, and `drop_parameters_also_drops_the_orders_of_the_operator_key`. Both failed without the fix.

## Rejected and remaining

Putting the retained orders into the manifest would restore the printed values, and still lose the later, acknowledged ones. Refusing the manifest while the values differ would let a thief block the rotation.
A value from inside the window has no valid signature, so an epoch that had lost the checkpoint [lost it](replace_loses_rotated_quota.md) at first.

## Cost

What a thief sets before the switch stays in force until the operator sets it again, as did what the thief set before `rotate-key`. `rotate_daily_key` and `rotate_operator_key` take an `Option`.
