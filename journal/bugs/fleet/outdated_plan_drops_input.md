# A plan from an outdated backup dropped acknowledged inputs without consent

Found by a model tester on running agents (`outdated_plan_drops_input`). Version 2 raised `capacity_m3`, and a device submitted a reading above the former limit. A plan from the restored files of version 1 dropped that reading, and no command asked for `--drop-inputs`.

**Cause.** Only the planner compared the limits, with its own previous manifest.

**Fix.** Such a plan [does not descend](../../decisions/plan-descent.md) from the running manifest, and is refused. The limits are now part of the one comparison, which the agent repeats, and the manifest records the consent.
That also covers a plan of an earlier release, and a wrong `--running-version`.

**Test.** `an_agent_refuses_a_narrowing_that_the_planner_has_not_seen`.

**Cost.** A plan of an earlier release has not recorded its `--drop-inputs`. If it is submitted after the upgrade, it must be planned again with that option.
