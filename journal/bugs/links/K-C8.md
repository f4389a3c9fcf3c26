# Open: a flood can evade the budgets

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; nothing was run.

**Symptom.** In the [first protocol](../../decisions/flooding-attacks.md#what-remains), a device could stay just within its budget, two adjacent corrupt devices could relay each other's items, and devices that took turns each got ten rounds.

**Cause.** `is_rate_limited` in `crates/nexmoor-core/src/transport/forwarder.rs` charges a neighbor only for items that it originates, and `rounds_per_device` applies to each device.

**State.** One device that [forges a trail](forged_trail_flood.md) suffices for the second case. `a_forged_trail_does_not_multiply_the_traffic_of_a_flood` bounds the cost of one such flood.
The other two use only what an honest device may. Extra rounds now share an airtime budget, and `start_floods_cost_only_the_rounds_that_the_default_policy_grants` limits their traffic.
