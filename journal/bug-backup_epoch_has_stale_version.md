# An epoch from a backup did not stop the lost devices

Found by a model tester on running agents. An epoch from a backup got the running version and was refused. The next plan inherited it and was accepted. The lost devices returned and bound the running cycle again.

**Cause.** An epoch stops only the devices that run a version below its first.

**Fix.** An agent [refuses](bug-backup_plan_binds_cycle_twice.md) an epoch that is neither its own nor above its version. A later operator key must never be refused, so `rotate-key operator` moves such an epoch above the version that its agent runs.

**Tests.** `an_epoch_whose_version_the_mesh_has_run_is_refused` and `a_rotation_from_a_backup_starts_its_unsubmitted_epoch_after_the_running_version`. A second model saw both fail without the fix. The tester's script passes.

**Limit.** `rotate-key operator --drop-parameters` corrects nothing if no agent answers. It warns. `known_issue_a_rotation_without_an_agent_keeps_an_epoch_whose_version_the_mesh_has_run` shows the stale epoch; no lost device returns in it.

**Cost.** One more refusal.
