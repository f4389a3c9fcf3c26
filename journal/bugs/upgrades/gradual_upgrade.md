# An upgrade that visited the council a few devices at a time never resumed

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** The planned council was upgraded three devices at a time, while 7fad743 replaced them. With all 54 devices upgraded, nothing settled.

**Cause.** A council was trusted only if six endorsers named it. Each had left the old log at another time, and named another council.

**Fix.** A committee vouches for a checkpoint if enough members name it or any council that vouches. One of them is honest, so its council is real, and they need not agree. The selection computes the least fixed point of that rule.

**Test.** `members_that_have_left_the_log_at_different_times_vouch_for_its_checkpoint`.

**Cost.** None.
