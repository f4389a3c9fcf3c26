# A manifest switch erased subscriptions and `last_settled`

Found by a model tester on running agents. After a switch, a reader got 504 in place of the value of a deleted tag or a stopped publisher. The same tester found by reading that a partial answer lost its `last_settled`.

**Cause.** A switch builds a new agent, which inherited neither.

**Fix.** Subscriptions carry over by publisher name with their value and expiry, and request new leases. The value of a replaced publisher is dropped: its key is no longer trusted, and its version could block the replacement's values.
The last settled answers carry over by stage name, each with the mesh of its ids. No wait accepts one.

**Tests.** `a_switch_keeps_subscribed_values_unless_their_key_is_replaced` and `the_last_settled_answer_outlasts_switches`, on agent processes, failed without the fix. The tester's script passes.

**Cost.** An earlier manifest stays in memory until each stage that last settled under it has settled again.
