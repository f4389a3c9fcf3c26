# An epoch from a backup did not stop the lost devices

Found by a model tester on running agents. An epoch from a backup got the running version and was refused. The next plan inherited it and was accepted. The lost devices returned and bound the running cycle again.

**Cause.** An epoch stops only the devices that run a version below its first.

**Fix.** An agent [refuses](backup_plan_binds_cycle_twice.md) an epoch that is neither its own nor above its version. A later operator key must never be refused, so `rotate-key operator` moves such an epoch above the version that its agent runs.

**Tests.** `an_epoch_whose_version_the_mesh_has_run_is_refused` and `a_rotation_from_a_backup_starts_its_unsubmitted_epoch_after_the_running_version`. A second model saw both fail without the fix. The tester's script passes.

**Cost.** One more refusal.

## Without an agent

`rotate-key operator --drop-parameters` corrected nothing if no agent was in contact. By a reading of the code, a rotation also kept an epoch with the running one's version and other lost devices.

**Fix.** A rotation moves its epoch above every version of the former key, unless the running manifest shows that epoch and its lost devices. An agent refuses a submitted rotation that fails this rule or [lacks its epoch](backup_rotation_forgets_epoch.md).
The next rotation reads that epoch even from an agent that is out of contact, so a thief cannot block it.

**Tests.** `a_rotation_without_an_agent_starts_its_epoch_after_any_running_version` was an expected failure. `a_rotation_that_lacks_the_running_epoch_is_refused_until_it_has_read_any_agent` and
`a_rotation_repeats_an_epoch_that_has_the_running_version_and_other_lost_devices` are new. All run agent processes, and fail on b722bf3.
On 9 agents, of which 6 were lost and returned, b722bf3 offered 5.1 m³ of a quota of 4, and the fix offers 4.

**Cost.** Without an agent in contact, a rotation repeats an epoch that has run. That needs `--start-epoch`, and waits for every committee member that is not lost.
