# The valve controller skipped cycles that the ledger billed

A model compared the ledger with the controller's deliveries on 12 agents under kills and restarts: 42 of 234 billed allocations were not delivered.

**Cause.** The controller skipped the cycle of its start, the round in which its agent caught up, and any round that arrived while it was down. It also gave up on a cycle at the first failed request. The agent offered the round in each case.

**Fix.** It serves its first cycle, retries until the cycle's end, and delivers from the round that ends a catch-up which it has seen.
Only a record can tell whether an earlier run delivered a round, so it writes a checkpoint before it opens the valve. That can only permit a delivery, and names two cycles. A lost file or a jump of the clocks therefore stalls nothing, and an old copy permits nothing.

The ledger now also bills an absent device for the round in which it caught up, and the controller skips the earlier rounds that the ledger does not bill.

**Result.** In 30 cycles of 15 s on 12 agents, with kills, pauses and cuts, the former controller missed 75 of 279 billed allocations. This one missed 0 of 283, and delivered none twice or unbilled. [Further seasons](../../decisions/ledger-seasons.md) show what it still misses.

**Failed attempts.** Serving the first cycle and retrying alone left 39 of the 42. Reading `incarnation` passed against the scripted agent and delivered nothing on real ones, since Python's `Status` had no such field.

**Tests.** In python/tests/test_valve_controller.py, from `test_a_start_before_the_binding_round_delivers_that_cycle`, which was the expected failure, to the end.

**Cost.** Four `fsync` calls in each cycle, and one request each second while the agent is down. At most one delivery now assumes that `fsync` holds, and that no disk image of the last two periods is restored.
A controller that is down for a whole cycle beside a running agent is still billed, since the ledger records offers.

**A changed test.** The pause in `test_a_reply_that_a_pause_has_outdated_is_not_delivered` now starts a cycle later, since the controller serves its first cycle. Its assertion is the same, and a second model checked the change.

**Closed.** The ledger bills [reports](../../decisions/billing.md), so a cycle without a controller is not billed: `a_mesh_without_valves_is_billed_nothing`.
