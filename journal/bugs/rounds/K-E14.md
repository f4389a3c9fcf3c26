# A corrupt leader made every cycle late

**Fixed.** Found by the [protocol review](../../decisions/protocol-review.md): a first proposer that also collects, and garbles what it sends, made a cycle up to 30 s late.
Under `stealth` firmware, simulated binding rounds took 12 to 27 s on 9 devices and 14 to 40 s on 24, instead of 3 to 4 s.

## Cause

The receivers of a garbled certificate only avoided its relays. Its author kept leading until a stand-in's turn, in every round.

## Fix

No relay can have altered an item that comes straight from a neighbor. If it is garbled, the device names that neighbor as [degraded](restarting_leader_stops_rounds.md) for 8 cycles, so another member leads within the same round.
It is no accusation, and excludes nobody. A leader that makes a round miss `deadline` in another way is [demoted](stealth_firmware_stops_rounds.md) for the next cycles.

## Test

`a_first_proposer_that_collects_and_garbles_its_items_costs_no_round_timeout` in `crates/nexmoor-testbed/tests/simulation/resilience/leaders.rs`.
The rounds above now take 3 to 5 s. On nine running agents, [the same firmware](stealth_firmware_stops_rounds.md) costs no cycle of 12 s.

## Cost

Two link reports for each device that sends through that leader. A repaired leader waits for up to 8 cycles. One whose garbled items reach fewer than two neighbors still costs a timeout: rounds with a corrupt computing leader take 10 s instead of 5 s on 96 devices.
