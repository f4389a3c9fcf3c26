# Open: a rotation from a backup with a higher version reverts a cap

A model tester found it on real agents, as a gap in [the check of defaults](bug-rotation_removes_default_cap.md).

**Symptom.** A cap was lowered from 9 to 1 in caps.csv. A backup that had been planned twice, or held an unsubmitted rotation, was rotated without a warning. The farm then got 3.6 m3.

**Cause.** `rotate-key` compares the defaults only if the plan does not continue the running manifest, and that test ignores defaults.

**Why it is open.** There was no time for an attempt. Comparing them always would also refuse an intended change that is not yet submitted, which the operator could submit first.

**Test.** `known_issue_a_rotation_from_a_backup_with_a_higher_version_reverts_a_default`.
