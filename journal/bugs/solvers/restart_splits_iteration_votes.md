# A power failure during the vote on an iteration left its round unfinished

The [fault search](../../decisions/fault-search.md) found it in seeds 9500635 and 9500926: the binding heads stayed `in_progress` until the cycle ended.

**Cause.** Some council members had signed the iteration's result when every device restarted. The site had the commits only in memory, so its hosts iterated again and stopped at other values.
The members that had signed refused the second result, and the others were too few: 4 against 1 of 7 in one seed, and 5 against 5 of 14 in the other, with the rest on wiped disks.

I first suspected the wiped disks, since all the seeds had some. They only kept the first vote from finishing.

| option | verdict |
| --- | --- |
| A council member stores the aggregates that it has signed, and returns them when it refuses | The other members sign the second result meanwhile, unless every vote begins with a read. The site must store the values anyway. |
| Turn to the direct method | The first result may have a certificate, so the round would have two. |
| **A site member stores the commits before it signs their aggregate** | Chosen. Any of those signers that leads later offers the same aggregate. |

**Test.** `a_power_failure_during_the_vote_on_an_iteration_does_not_split_the_votes`.

**Cost.** Three members of each region write their state once more in a binding round with an iteration.

## Still open

In seed 9500342, three of ten members lost their disks after the decision and one was dead, so six could sign where seven must. That seed now ends otherwise, but the case remains
(`known_issue_a_council_that_loses_a_third_of_its_disks_does_not_conclude_the_running_iteration`). The allocation settles, and a transient aquifer adds that cycle's pumping to its next step.

The log survives such losses, since each wiped member votes again from the round after its boot. An iteration has no later round. The six cannot tell this case from one in which the lost disks, the dead member and three corrupt ones have certified another result.
A wiped member could complete a certificate that enough intact members have begun. With 8 of 16, the council would then tolerate 2 corrupt members instead of 5, so I did not build that.
