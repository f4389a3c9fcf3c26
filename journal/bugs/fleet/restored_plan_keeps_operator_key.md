# A second rotation from a backup left the stolen operator key valid

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** The mesh ran version 100002 under the new key, and then accepted version 100004 from the stolen one.

**Cause.** The range of versions came from the local manifest, so two keys were certified for one range, and an agent accepted either.

**Fix.** An agent refuses another operator key in its own range, and says to rotate again, which takes the next range. See also [the plan from a backup](restored_plan_revives_key.md).

**Test.** `a_rotation_from_a_backup_leaves_no_other_operator_key_valid`.

**Cost.** None.
