# The last delivery of a retired valve was never billed

A model tester ran the example controller on real agents, and retired its device during a delivery (`retired_valve_last_delivery_unbilled`). The meter showed 1.1 m³, and the ledger billed 0. The grant stayed `unconfirmed`. A `plan --replace` of a running device did the same.

**Cause.** The controller heeded `is_retiring` only for outage water. It delivered a grant until the agent had exited, and no agent could take that report. A delivery that fills most of its cycle always meets the switch.

**Fix.** The controller closes its valve once the status has `is_retiring`, and reports while the agent still runs. It reports 0 for any further grant.

**Option.** The agent could refuse claims from then on, but that would not end a delivery that has begun.

**Cost.** A valve gets no water from the arrival of the plan that retires it until the switch.

**Test.** `test_a_retirement_ends_a_delivery_while_the_agent_can_still_take_its_report` failed before the fix.
