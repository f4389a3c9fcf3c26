# A corrupt proposer and a dead one stopped all decisions

A model found it by reading, as a regression of [the faster view change](view_change_waits.md).

**Cause.** The view of an unreachable proposer could be replaced at once, without limit. A request for a very high view advances a member by 1,024 views. With eight proposers that is the dead one's view again, so the views kept advancing, and every honest request was refused.

**Fix.** Only a proposer's first three views of a round skip the wait. By reading, that also bounds a proposer that reports its own links as failed.

**Test.** `a_proposer_that_keeps_opening_views_of_a_crashed_one_does_not_stop_the_decision`, which failed before. It ran only in simulation.

**Cost.** From its fourth view of a round on, an honest proposer also waits for a dead one's view.
