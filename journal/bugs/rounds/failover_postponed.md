# A proposer that could not finish a round kept it for minutes

Found by seed 1200591 of the fault search, whose first proposer has stuck firmware, and in a [simulation of a tester's load](late_recoveries.md), where two crashes cut off five of a root's eight members.

## Cause

The other proposers learn of a demand only when a summary fails over to them. A proposer with a spent airtime budget replied `Postponed`, which adds 120 s to that failover, also after it had begun the round.
And one that knew its root to be too small went on confirming summaries.

## Fix

Only a round that has not been admitted is postponed, and the next `Working` ends the extension. A proposer whose root has too few reachable members refuses summaries, and ranks last.

## Test

| test | before | after |
| --- | --- | --- |
| `a_proposer_does_not_postpone_the_failover_of_a_round_that_it_has_begun` | 240 s | 34 s |
| `a_proposer_whose_root_cannot_sign_passes_the_round_on` | 31 s | below 27 s |
| the second case on 40 agents, one run each | 70 s | 25 s |

## Cost

A proposer that wrongly takes its root for unreachable leaves the round to the next, which waits a round timeout.

## The stand-in of a small site

Seed 1405894 has sites of four, so only the second member may stand in for a corrupt leader. An overdue device began with the third, and reached the second after eleven turns. It now begins with one that may stand in.
`an_overdue_record_goes_to_a_member_that_may_stand_in` took 208 s without that. It was not run on agent processes.

We first rotated only among the members that may stand in. That recruited more leaders under a flood and after an overload, and failed the tests of both.

## Open

Both seeds still miss 30 s by a few seconds, since each defense begins after two round timeouts. In 1200591, the device with the damaged disk also gets no binding answer in that cycle, which was not traced.
A corrupt proposer that keeps replying `Postponed` still gains the 120 s.
