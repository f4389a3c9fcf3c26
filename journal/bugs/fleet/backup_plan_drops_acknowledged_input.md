# A plan from a backup dropped an acknowledged input

Found by a model tester on running agents. A mesh ran version 2 with `input_replicas = 0`. A backup of version 1 planned replicas, twice, and the mesh settled on a silent device's older input.

**Cause.** By the backup's numbering, version 2 had replicas, so the succession trusted its tables.

**Fix.** An agent [refuses](backup_plan_binds_cycle_twice.md) a manifest that assumes replicas for a version that had none, or that ends them before the running version.

**Test.** `a_plan_from_a_backup_that_assumes_replicas_for_the_running_version_is_refused`. A second model saw it fail without the fix. The tester's script passes.
A later operator key is never refused, so its rotation drops the backup's claim of replicas instead: `a_rotation_from_a_backup_assumes_no_replicas_for_a_running_version_without_them` fails without that.

**Cost.** One more refusal.
