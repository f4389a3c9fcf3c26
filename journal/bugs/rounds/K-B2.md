# Two devices decide a round again after one empty and one old disk

**Found by** the fault search, in one seed of 50,000; see [the first start](../../decisions/first-start.md).

**Cause.** In a council of two, an empty disk votes on the memory of the other, which may be an old copy.

**Why it stays open.** Let device 1 have the state S.

| history | required outcome |
| --- | --- |
| The log ends at S, and the disk of device 0 is emptied. | The mesh settles again by itself. |
| The log goes on. Then that disk is emptied, and device 1 is restored to S. | The round after S must not be decided again. |

No disk remembers the later rounds, so both devices hold the same bytes in both. Abstaining in both is safe, but then every emptied disk of such a mesh needs a new epoch, and that epoch would still start from S.
We kept the recovery from the single fault, which `a_needed_member_with_an_empty_disk_gets_the_whole_decision` requires. Skipping round numbers fails too, since a second restore of S would skip to the same ones.

**Test.** `known_issue_an_empty_disk_and_an_old_one_of_two_decide_no_round_again` runs that schedule on every build. The fault search still leaves it out, where it would only hide other failures.

**Closed** by [`nexmoor start`](../../decisions/first-start.md): an empty disk of two abstains until an epoch admits it. The test is now an ordinary one, and the fault search includes the schedule.
