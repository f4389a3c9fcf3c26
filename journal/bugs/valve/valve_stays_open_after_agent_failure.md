# The valve example completed a delivery after its agent had failed

Found by a model tester on running agents. The manual says that the valve closes when the agent fails. Once the cycle's delivery had begun, it closed only at the next cycle, 47 s after the agent was killed. The controller of 4e73ac9 does the same.

**Cause.** `wait_for_cycle` ignores the agent's errors.

**Why it stays.** Closing there takes two lines, and was rejected without a trial. The volume is a settled allocation, the valve stops by itself after it, and the ledger has billed it. Each restart of an agent would turn a right bill into a wrong one.

**Test.** `test_a_failure_of_the_agent_ends_a_delivery` is expected to fail.

**Closed.** The ledger bills [reports](../../decisions/billing.md), so the valve closes early and reports its meter. That test now passes.
