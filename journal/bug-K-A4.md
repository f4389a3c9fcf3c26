# A replaced table admits a replayed record (open)

Found by a model's [review](protocol-review.md) of the protocol. It needs the loss of all three sites of a region, the suspension of its devices, and a replayed record that lists the reserved boot id, after a corrupt hint or an earlier replacement. An older input then comes back.

## Cause

Every replaced table has the same reserved boot id.

## Attempts

The record also named the round p after the latest decision that its device knew. A newer input is acknowledged in round p at the earliest, and its table is replaced in p + 1.
So an entry took the input only if its first record came by round p + 1. Otherwise it took the stamp and stayed `missing`, and the device signed again after the outcome.

That closed the replay in the test below, and in the model checker with hints of the reserved id at any time. All simulations passed. It was still undone, because it delayed the recovery without any corrupt device.
On 96 running agents, all sites of a region were wiped, it was suspended and resumed, and its last device then started. Without the change, all four runs settled within 20 s. With it, neither of two had after 90 s.
By reading, a device that is two decisions behind needs a round that still lists it as `missing`, and the root endorses only one such round in two round timeouts. That is not confirmed: a simulation of the case took only 14 s instead of 9 s.

A further attempt has to bring the device the latest decision with the hint, and the leader must start no round for an older record.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/limits.rs`: `known_issue_a_replaced_table_admits_a_record_for_an_earlier_replacement`.

## Cost

None.
