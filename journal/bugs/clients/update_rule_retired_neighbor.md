# A Python update rule ended when a neighbor was retired

Found by a model tester on running agents. After the switch, `iterate_update_rule` raised "the mesh has no device named V-6" at all four neighbors. An added neighbor was never read.

**Cause.** It listed the neighbors once, and let `unknown_device` escape.

**Fix.** Each step lists the neighbors again, and drops a peer that the mesh no longer has. A name in `peers` that is unknown at the first step is still an error, so that a misspelling is not silent.

**Test.** `test_a_rule_follows_a_fleet_change`, which failed before. The tester's script passes.

**Cost.** One status request in each step, with the default `peers`.
