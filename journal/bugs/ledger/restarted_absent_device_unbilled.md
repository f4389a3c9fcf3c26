# An absent device offers water after a restart, and is not billed

Found by a model tester on running agents. An agent restarted during a link outage, and the link returned after the binding round. The example valve, which kept running, delivered that round's water. The ledger released 0, and `export` and `verify` exited with 0.

**Cause.** The ledger discards an absent device's receipt for a round before its catch-up, since a client that started with the agent must not act on that round.

**Fixed for the example.** The valve [skips such a round](../valve/valve_skips_billed_cycle.md). In the tester's script it now closes in that cycle, and its deliveries match the ledger. The script still fails, since its own client takes every settled binding answer.

**Why it stays.** In both of these histories, the agent is down from the same time until after the binding round. Its client then reads the status, submits a reading, and gets the settled binding answer.

| history | the client | the correct bill |
| --- | --- | --- |
| 1 | has lost power too, has no checkpoint on that cycle, and so must skip the round | 0 |
| 2 | has kept running, and delivers the round against the [client's rules](../../../docs/reference/api.md#the-binding-round) | the allocation |

The agent sees the same requests, so no receipt can differ. Billing the offer only moves the error to history 1, in which the client follows the rules. Not offering the round breaks the promise that a device which restarts within a cycle still gets it. A fix needs clients that report their deliveries, and the API has no such request.

**Test.** `known_issue_an_absent_device_counts_for_a_round_that_it_offers_after_a_restart` is expected to fail.

**Closed.** The ledger bills [reports](../../decisions/billing.md): `an_absent_device_counts_for_a_round_that_it_offers_after_a_restart`.
