# The valve example delivered outage water beside an allocation of 0

Found by a model tester on running agents. With `--outage-m3`, a failed sensor and a slow disk, it delivered in every cycle although the mesh bound each. [A shorter timeout](valve_outage_hung_agent.md) had made that likelier.

**Cause.** A withdrawal without a reply ended the cycle before the controller looked for its binding round.

**Fix.** It is ignored like a refused one.

**Test.** `test_a_withdrawal_without_a_reply_is_no_outage`, which failed before. The tester's script passes with that change.

**Cost.** None.
