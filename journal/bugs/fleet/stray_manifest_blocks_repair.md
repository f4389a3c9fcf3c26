# A device with a stray manifest took the correction only from a neighbor

Found by a model tester on running agents, as a regression of [the check of a plan's history](backup_plan_binds_cycle_twice.md). A device that was cut off got another version 2, with a new `period`. It then refused the mesh's version 3 from `update-manifest`, and did not start with it in its directory.

**Cause.** Those two routes compared the plan with the device's manifest, also if no round was decided under that.

**Fix.** Every route compares it with the latest manifest under which the disk holds a decision or a lock, since a succession reads only such a log. A device without either cannot tell which manifest is the stray one, so a submission needs `--renumber`, which the refusal names, unless a neighbor runs another manifest of that version.
A device that has accepted the plan votes no more under its own manifest. So a backup's plan that arrives just after a switch cannot misread a later decision: each voter of that decision refuses it.

**Tests.** `a_device_with_a_stray_manifest_takes_a_submitted_correction_on_request` and `a_device_with_a_stray_manifest_starts_with_a_copied_correction` run agent processes, and fail on b722bf3. A third has that neighbor. The tester's script passes with a pause of 2 s between its two submissions, without which the second got `busy`. No test has that race after a switch.

**Cost.** A start with a copied manifest reads the archived manifests before its first write.
