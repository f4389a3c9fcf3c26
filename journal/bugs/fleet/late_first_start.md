# A mesh that was installed in two steps never settled again

**Found by** a model tester, on running agents. Four of six devices settled, one died, and the other two then started for the first time. No round followed.

The cause, the fix, the tests and the cost are those of [the sibling](staggered_first_start.md).
