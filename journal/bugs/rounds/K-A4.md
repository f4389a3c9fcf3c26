# A replaced table admitted a replayed record

Found by a model's [review](../../decisions/protocol-review.md) of the protocol. It needs the loss of all three sites of a region, the suspension of its devices, and a replayed record that lists the reserved boot id, after a corrupt hint or an earlier replacement. An older input then comes back.

## Cause

Every replaced table has the same reserved boot id.

## Fix

The boot id of a replacement is the start of the lost table's hash. That hash covers every entry, so a record that lists the id was signed after the acknowledged input.
The replacement's own hash starts with the same six bytes, so any member builds it from the decision alone. Devices learn the id as before, and need no further message or round.

## Failed attempt

The record also named the round p after the latest decision that its device knew. A newer input is acknowledged in round p at the earliest, and its table is replaced in p + 1.
So an entry took the input only if its first record came by round p + 1. Otherwise it took the stamp and stayed `missing`, and the device signed again after the outcome.

That closed the replay in the test below, and in the model checker with hints of the reserved id at any time. All simulations passed. It was still undone, because it delayed the recovery without any corrupt device.
On 96 running agents, all sites of a region were wiped, it was suspended and resumed, and its last device then started. Without the change, all four runs settled within 20 s. With it, neither of two had after 90 s.
By reading, a device that is two decisions behind needs a round that still lists it as `missing`, and the root endorses only one such round in two round timeouts. That is not confirmed: a simulation of the case took only 14 s instead of 9 s.

## Test

`a_replaced_table_admits_no_record_for_an_earlier_replacement`, whose assertion failed with the reserved id. The replay was not run on real agents.
The case that stalled the first attempt was, once: the last of the 96 agents settled 3 s after its start.

## Cost

The hash of a table without records has 112 computed bits. By reading, members of an earlier build compute another replacement, so in a mixed mesh that round or region can stall until they are upgraded.
