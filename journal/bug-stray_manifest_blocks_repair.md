# Open: a device with a stray manifest takes the correction only from a neighbor

Found by a model tester on running agents, as a regression of [the check of a plan's history](bug-backup_plan_binds_cycle_twice.md). A device that was cut off got another version 2, with a new `period`. It then refused the mesh's version 3 from `update-manifest`, and did not start with it in its directory.

**Cause.** Those two routes compare the plan with the device's manifest, also if no round was decided under that.

**Why it stays.** A device without a decision cannot tell whether its own manifest or the submitted one is the stray. Accepting there would bind a cycle twice again, if a backup's plan arrives just after a switch. That bug was worse, and the device does accept the correction from a neighbor. No other fix was tried.

**Test.** `known_issue_a_device_with_a_stray_manifest_refuses_a_submitted_correction` is expected to fail.
