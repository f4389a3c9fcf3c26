# A late plan that canceled a longer period bound its cycle again

Found by a model tester on running agents. A plan restored the former period before the longer one had begun, but its agent was cut off until a cycle of 60 s had been bound. Five cycles of 10 s were then bound inside it.

**Cause.** The plan drops the canceled segment, so its succession read the used cycles by the former period.

**Fix.** A device [takes no manifest that misdates its bound cycle](backup_plan_binds_cycle_twice.md#with-a-change-of-period-of-its-own). It keeps a neighbor's until that cycle ends, then stops voting and switches.

**Failed attempt.** The first version also refused for the cycle that was about to be bound. A mesh with a quorum would then never have taken the plan, and its one switched device would have stayed cut off.

**Tests.** `a_plan_from_a_backup_with_its_own_change_of_period_binds_no_cycle_twice_by_any_route` has the wait, and `a_device_takes_a_manifest_without_its_schedule_once_its_bound_cycle_has_ended` the switch.
The tester's script has one binding round, and the switch 0.1 s after that cycle. It expected an earlier switch, so a copy that waits for it was run.

**Cost.** Such a switch comes up to one long period later, unless a plan from the running manifest replaces it.
