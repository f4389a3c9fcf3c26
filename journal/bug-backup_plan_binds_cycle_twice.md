# A plan from a backup bound a cycle twice

Found by a model tester on running agents. A submitted plan had changed `period`. Before the new period began, a plan from an older copy of the directory replaced it, after the advice to plan again for a higher version. The running cycle got a second binding round, and the agents offered 12 m³ of a quota of 6.

**Cause.** A manifest describes the earlier logs by their versions, and the backup had used the running version for another manifest. Here it lacked that version's schedule segment, so it read the used cycles by the pending period.

**Fix.** `Manifest::check_history`: what a manifest states about the running version must be true of the running manifest. That covers the latest change of schedule, [the epoch](bug-backup_epoch_has_stale_version.md), [the replicas](bug-backup_plan_drops_acknowledged_input.md) and `--drop-parameters`.
An agent checks every submitted manifest, and a copied one against the one in its data directory. It checks a neighbor's only if it knows a decision under its own, since otherwise its own may be the stray one.

**Failed attempt.** Refusing at every device: the remedy for two manifests of one version then never reached the neighbor.

**Rejected.** Carrying the cycle numbers over would stop the binding rounds for weeks, if a shorter period had run for days. A list of all ancestors' digests would change every manifest's encoding.

**Tests.** `a_plan_from_a_backup_that_lacks_a_change_of_period_is_refused` and `a_drop_of_the_parameters_whose_version_the_mesh_has_run_is_refused`. A second model saw both fail without the fix. The tester's script passes, with `plan` and with `rotate-key`.

**Limit.** A backup's plan with a later change of schedule of its own looks like one with `--running-version`. Only the `late_schedule` check of a submission refuses it, and `--renumber` skips that check. `known_issue_renumber_admits_a_plan_from_a_backup_with_its_own_change_of_period` shows that the agent accepts such a plan; it does not run a second binding round.

**Cost.** One more refusal.
