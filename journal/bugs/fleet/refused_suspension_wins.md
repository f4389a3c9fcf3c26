# A refused order replaced the acknowledged one on every disk

Found by two model testers on the release binary of 4e73ac9. Two orders of one version entered at two agents, one of which had a radio outage of about a second. The replies were right, 200 and 409. But every agent then stored and showed the refused order, and the next `suspend` or `rotate-key` put it in force.

## Cause

A device kept one order for each key, and broke a tie by content until it knew the decision. A decision holds no signature, so once the other order had spread between the endorsement and the decision, no device had the decided one. The commands built on the stored order.

The same code refused a client as soon as its agent saw a higher version, although a round could still decide the refused order.

## Fix

Only a decision drops an order, refuses a client, or serves as the base of a command.

- A device keeps the three highest orders of each key, and the decided one (`storage/orders.rs`). An outcome marks its order as decided and deletes the superseded ones.
- A device that deletes the loser of a tie floods the winner, or asks its neighbors for it.
- The mark travels with the order, and breaks a tie in an epoch that has lost the decision.
- The status shows the decided value even without its signed order, as on a disk that this bug has already damaged.
- `suspend` builds on the [decided list](suspend_at_cut_off_agent.md), and a rotation keeps the [decided values](rotation_loses_retained.md).

## Test

`crates/nexmoor-testbed/tests/simulation/fleet/orders.rs`: `every_device_keeps_the_decided_one_of_two_orders_of_one_version` sweeps the outage, and failed at 0.5 s without the fix. `an_order_is_not_refused_while_a_round_can_still_hold_it` failed too.

## Rejected and remaining

Signatures in the proposal would add 64 bytes for each parameter to every round, and ordinary devices see only the round's header.
The mark is not signed. A corrupt neighbor can use it to choose between two authentic orders of one version that no known decision has judged.
New limits that refused the decided value [let an older order return](superseded_quota_returns.md).

## Cost

One more write at each device for each decided order, a byte for each stored order in state format 4, and a new link message. A superseded client gets its 409 with the next round, or a 202 if its agent is cut off.
