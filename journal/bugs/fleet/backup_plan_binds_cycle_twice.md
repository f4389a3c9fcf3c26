# A plan from a backup bound a cycle twice

Found by a model tester on running agents. A submitted plan had changed `period`. Before the new period began, a plan from an older copy of the directory replaced it, after the advice to plan again for a higher version. The running cycle got a second binding round, and the agents offered 12 m³ of a quota of 6.

**Cause.** A manifest describes the earlier logs by their versions, and the backup had used the running version for another manifest. Here it lacked that version's schedule segment, so it read the used cycles by the pending period.

**Fix.** `Manifest::check_history`: what a manifest states about the running version must be true of the running manifest. That covers the latest change of schedule, [the epoch](backup_epoch_has_stale_version.md), [the replicas](backup_plan_drops_acknowledged_input.md) and `--drop-parameters`.
An agent checks every submitted manifest, and a copied one against the one in its data directory. It checks a neighbor's only if it knows a decision under its own, since otherwise its own may be the stray one.

**Failed attempt.** Refusing at every device: the remedy for two manifests of one version then never reached the neighbor.

**Rejected.** Carrying the cycle numbers over would stop the binding rounds for weeks, if a shorter period had run for days. A list of all ancestors' digests would change every manifest's encoding.

**Tests.** `a_plan_from_a_backup_that_lacks_a_change_of_period_is_refused` and `a_drop_of_the_parameters_whose_version_the_mesh_has_run_is_refused`. A second model saw both fail without the fix. The tester's script passes, with `plan` and with `rotate-key`.

**Cost.** One more refusal.

## With a change of period of its own

Such a plan looks like one with `--running-version`, so it passed `check_history`, and `--renumber` skipped the remaining check. On 7 agents of b722bf3, a bound cycle of 120 s then got a further binding round every 4 s.

**Fix.** A device takes no manifest that gives another start or period to a cycle which its log has bound and which has not ended. That holds for a submission, for a neighbor's manifest and, at a council member, for a copy.
A submission is also refused for the cycle that is about to be bound. A neighbor's manifest [waits for the bound cycle's end](canceled_period_binds_twice.md). A device that accepts such a manifest votes no more in its log.

**Rejected.** Refusing every plan that lacks a running segment. The correction of a pending period lacks one too, as does the remedy for a late switch, and neither misreads a bound cycle.

**Tests.** `a_plan_from_a_backup_with_its_own_change_of_period_binds_no_cycle_twice_by_any_route` fails on b722bf3. Two others keep the remedy for a late switch, and the repeated check. The 7 agents now refuse the plan.

**Two tests were wrong.** The expected failure used a running period that had not begun, so its plan read every bound cycle correctly. The last step of `a_plan_whose_new_period_has_begun_is_refused_until_it_is_planned_again` expected `--renumber` to accept
a plan that misdates the running cycle. It now expects that refusal, and then the acceptance of a late plan that continues the running version.

**Cost.** If such a plan is installed on an empty disk, that device is cut off until the bound cycle ends, and the mesh then switches to it.
