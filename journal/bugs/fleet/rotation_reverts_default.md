# A rotation from a backup with a higher version reverted a cap

A model tester found it on real agents, as a gap in [the check of defaults](rotation_removes_default_cap.md).

**Symptom.** A cap was lowered from 9 to 1 in caps.csv. A backup that had been planned twice, or held an unsubmitted rotation, was rotated without a warning. The farm then got 3.6 m3.

**Cause.** `rotate-key` compared the defaults only if the plan did not continue the running manifest. It decided that by the version and the revocations, which a change of a default does not touch.

**Fix.** A plan continues the running manifest only if its directory has archived exactly that manifest. Every other plan is compared with it, and gets the warning that names the differences.

**Rejected.** Comparing always would refuse an intended change that is planned and not yet submitted.

**Test.** `a_rotation_from_a_backup_with_a_higher_version_reverts_no_default`, on agent processes, failed without the fix. It also rotates such an intended change.

**Cost.** In a directory without its `archive`, an unsubmitted plan that changes a default or removes a parameter must be submitted before a rotation.
