# A restarted device did not fetch the configuration of its outcome (fixed)

A model found it in a simulation of [a tester's load](late_recoveries.md). One of 40 devices stayed `catching_up` for 65 s.

**Cause.** It had been off while its site changed, and could verify none of the outcomes. It [asks for a configuration](missed_configuration.md) only while it fetches an outcome, which an unconfirmed boot never does.

**Fix.** A boot without an outcome asks at once.

**Test,** in `resilience/collecting/restarted_leaders.rs`. `a_restarted_device_fetches_a_configuration_that_its_neighbors_do_not_send`: over 100 s without the fix, and 8.0 s with it.

**Cost.** Such a boot may fetch a decision whose flood is about to arrive.
