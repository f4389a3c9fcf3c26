# The first rounds after a forward step drop devices, or stall

**Found by** a model tester, on real agents with `max_input_age` and stepped clocks. [The last section](#traced) has the causes and the fixes.

## The first binding round drops running devices

`binding_round_after_step_drops_running_device.py`. All clocks step forward by two hours. The first binding round then lists 1 of 7, or up to 5 of 24, running devices in `dropped`, so they get no share in that cycle. The next one counts them. Before [dates were corrected](../../decisions/corrected-input-dates.md), it dropped all.

**Probable cause**, not traced. A step starts a due cycle at once, and these devices sign before their mesh time has followed, or have signed already. A site cannot tell such a record from one that has waited for two hours.

**Test.** `known_issue_the_first_binding_round_after_a_forward_step_drops_some_running_devices`.

## A mesh with shards decides no round

`forward_step_stops_rounds.py`. After the same step, 24 devices in three shards with a period of 15 s decided no round for over 170 s, until every device got a new input. Commit f040e541 stalls too.
The planner warns of that period. With 30 s, without shards, or without `max_input_age`, a round followed within 16 s.

**Cause.** A collecting site takes no record with an unchecked time, and only a new input made a device check its time. Each poll of a shard therefore waited for its deadline, which by reading the code the next cycle's poll then renews.

**Fix.** A device checks its time for every record that states a measured age. The script then passed in both of two runs.

**Cost.** With `max_input_age`, one clock poll by each device after a step or a restart of its agent.

**Test.** None fails without the fix, since the simulator did not show the lasting stall. The first round after the step can still be over a period late: `known_issue_a_forward_step_holds_up_the_rounds_of_a_sharded_mesh_without_new_inputs`.

## Later

The first test stopped showing its bug on the ideal medium when the round's timing changed. The bug remains: on the hopping medium, six of seven step times drop 2 to 6 running devices, so the test now uses that medium.
On the ideal one, a step at 305, 321 or 322 s was followed by no binding answer within 30 s. That is not traced.

## Traced

The probable cause above was one of two, and the fix of the stall was the other. [The decision](../../decisions/timely-records.md) has the rule that replaces both.

- **Records from before the step answered the new cycle's poll.** A collecting leader whose mesh time had not followed yet passed them on again. At 321 s, all 24 inputs expired in that round, which so had no result, and the cycle was never bound.
- **Every device checked its clock, and its record bypassed the collecting site.** On `hopping`, 24 polls and 24 signed records jammed the radio. Six devices missed the cutoff, so they were absent, and their dates stayed uncorrected.

| 24 devices, step of two hours at | binding round after, before the fix | dropped | with the fix | dropped |
| --- | --- | --- | --- | --- |
| `hopping`, 319 s | 19.8 s | 2 | 13.3 s | 0 |
| `hopping`, 320 s | 20.9 s | 4 | 15.0 s | 0 |
| `hopping`, 360 s | 19.1 s | 6 | 17.6 s | 0 |
| `ideal`, 305 s | 40.1 s | 0 | 18.4 s | 0 |
| `ideal`, 321 s and 322 s | never | | 4.4 s and 4.2 s | 0 |

**Test.** `the_first_binding_round_after_a_forward_step_drops_no_running_device_of_a_sharded_mesh`.

**Still open.** With a period of 15 s on `hopping`, the next round comes 20 to 31 s after the step. It took 43 to over 80 s before, and takes 9 to 13 s without a step. The committees' own clock polls and the time's proof remain, and share the radio with that round.
