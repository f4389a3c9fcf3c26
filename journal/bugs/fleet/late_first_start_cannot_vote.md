# A device that first started after round 1 could not vote

**Found by** a model tester, on running agents. Three of four devices decided two rounds, one failed, and the fourth was installed with its token. No round followed.

The cause, the fix, the tests and the cost are those of [the sibling](staggered_first_start.md).
