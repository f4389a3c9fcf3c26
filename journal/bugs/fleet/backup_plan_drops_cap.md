# A plan from a backup removed a cap if it also raised the version floor

A model tester found it on running agents. The backup lacked a later cap, acknowledged at 1 m³. A plan from it with `--new-epoch`, or one that lifted another cap, was accepted, and a device got 1.9 m³ instead of 0.53.
After two refused plans, `rotate-key operator` dropped the cap too.

**Cause.** An agent took any raised version floor as proof that the planner knew each removed parameter. `rotate-key` took a higher manifest version as that proof.

**Fix.** A manifest must revoke the orders of each parameter that it removes or narrows, above the floor of the running manifest. `rotate-key` applies the agent's check of descent to the plan directory.
All three variants of the tester's script now keep the cap.

**Test.** `a_backup_that_raises_the_version_floor_drops_no_parameter_that_it_lacks` in crates/nexmoor/tests/agent/order_recovery.rs.

**Cost.** If a thief has added a parameter, the rotation needs `--drop-parameters` even if the plan directory has the higher version.
