# A rotation turned the five-minute timeout of 0.1.0 back on

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** After `rotate-key operator` on a plan of 0.1.0, a missing device was suspended after five minutes, and a binding round lacked its acknowledged input.

**Cause.** That default counts as "never" only in a manifest of format 1. A rotation copied the policy into a manifest of the current format.

**Fix.** A rotation writes the timeout that is in force.

**Test.** `a_rotation_keeps_the_former_default_absence_timeout_off`.

**Cost.** None. A manifest that 0.3.0 has rotated cannot be told from one whose operator chose five minutes, so it needs a new `plan`.
