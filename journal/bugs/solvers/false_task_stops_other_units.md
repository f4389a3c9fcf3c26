# One false task stopped the iterations of other stages for many rounds

Found by reading `pipeline/hosting/tasks.rs`. On 12 devices with a unit for each device, one storing member sent its neighbors one task for round 10. The heads of round 1 then missed the 30 s, on 4 of 4 radio streams.

**Cause.** A task is not certified, and states its own placement, so a host accepted one for any stage. It then called `start_iteration` without members, which no processor of that stage expects.
The task's round, up to 16 ahead, also became the earliest round of all units at that host. So a stage such as `admm`, which has no direct method to turn to, could not have run there until the log reached that round.

**Fix.** A host accepts tasks only for a stage with `Algorithm::has_shard_units`. The shards' units have their own inboxes, and a task's round ends only those units.

**Tests.** `a_task_for_a_stage_without_shard_units_is_ignored` fails without the fix. `the_round_of_a_task_ends_only_the_units_of_shards` covers a workflow with both kinds of stage.
Three further tests in `resilience::shard_units` send a false operand, a malformed one and a future round. They settle within 30 s, with or without the fix.

## A task of a future round

Such a task still stopped the shards' units of its host for up to 16 rounds. That lead was allowed since a host gets no outcome of a round that keeps the input snapshot.
A host now defers a task beyond the next round until an outcome shows its round. After a round that kept the snapshot, an honest task therefore starts with the first outcome, a few seconds later.
`a_task_of_a_future_round_stops_no_later_iteration` fails without that.
