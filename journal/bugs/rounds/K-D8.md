# A corrupt proposer keeps the latest answers partial (partly open)

Found by a model's [review of the protocol](../../decisions/protocol-review.md#open), by reading. One corrupt root member can keep changing a summarizer's query, propose rounds without a result, and split the root's votes on an iteration. No answer is wrong.
In the simulator, ten queries a second kept 7 devices partial for the whole 80 s of the run. On 17 devices the same cost 4 s.

## Cause

A site member had one query, and each request replaced it, with the summary that was being signed.

## Fix

A member queues one request for each proposer, and answers one before it starts the next (`log/summarizer.rs`).

## Test

`a_proposer_that_keeps_changing_the_query_stops_no_summary` in `crates/nexmoor-testbed/tests/simulation/schedules/corrupt_leaders.rs`. No firmware of the agent processes sends such requests, so it ran in the simulator only.

## Open

- The root endorses a false claim that regions are unreadable, at a limited rate. `known_issue_a_corrupt_proposer_makes_the_answers_of_a_connected_mesh_partial` is expected to fail.
  Root members could ask those regions themselves before they endorse. We did not build that: it delays the round after every real loss of a region, and the proposer does not need the claim.
  A site also certifies the summary of a roll call that it has not run, so that a late region can be carried, and a round of such summaries has no quorum. `known_issue_a_corrupt_proposer_carries_every_region_of_a_connected_mesh` shows that. A fix must cover both.
- A member signs one conclusion of an iteration. A proposer that reaches a blocking minority first, with a second valid aggregate, keeps the binding heads partial.
  `a_corrupt_root_member_does_not_split_the_votes_on_an_iteration` shows that. It certifies the second aggregate with the site's keys, and delays the leader's request.

Three fixes of the split were weighed, and none was built:

| change | why not |
| --- | --- |
| Members sign only for the leading proposer. | The first proposer, or one that has decided the round, could still split them. |
| A member signs again once its conclusion cannot get a quorum. | With 3 of 8 corrupt, that proof takes 6 other signatures, which a split of 4 and 3 lacks. |
| The council decides the aggregates. | It would hold, but adds a round to each iteration, with a decision that running builds cannot read. |

A first proposer that sent no request to conclude or release cost at most 13 s.

## Cost

A stand-in whose query differs waits for the signatures on its predecessor's summary.

**Since then,** a member now signs an iteration's result only for the leading proposer, until the iteration is overdue ([jacobi-round](../../decisions/jacobi-round.md)).
