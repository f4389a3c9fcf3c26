# An undone clock step extended an input's life

Found by a model tester on eight running agents, as a regression of [moving dates past decided steps](clock_step_expires_pending_input.md). A device stored a reading and stopped. All clocks stepped one hour forward and back, and the device returned. Its reading counted at an age of 106 s, with `max_input_age = "60s"`.

**Cause.** The log drops an undone step only with the next decision, so the table of that round still moved new dates past it.

**Fix.** A batch applies only the steps that are in force by each signer's mesh time.

**Test.** `an_undone_step_is_not_discounted_from_an_input_that_enters_the_table`, which failed before. The tester's scenario passes on running agents.

The first version took the leader's `closed_ms`, so a corrupt leader could state an early time and expire a reading from before a step (`a_site_signs_no_batch_whose_time_hides_a_step`, which failed on it; only in simulation).

**Cost.** By reading, a batch with such a reading is not signed while its leader and signers disagree on the step.

## Backward steps

**Found by** a reading of the code, and then by a model tester on seven running agents. After a backward step of all clocks, the input of an absent or restarted device counted for the length of the step, even if it had expired.
A forward step that was undone by more than half expired such an input.

**Cause.** No round decided a backward step. The log inferred from the time alone that a forward step was undone, and then took it as wholly undone.

**Fix.** The proposer measures a backward step too, and a round decides it. Its length is at most the log's time, plus the time that has elapsed since, minus the mesh time. Each root member checks that bound. It did not keep inputs from aging too much, so members also [compare the step with their own measurement](false_backward_step.md).
The log keeps the step until the earlier dates have expired without it. It uses the encoding of a forward step of 0 s.

**Tests.** `an_input_from_between_a_step_and_its_undoing_expires_by_its_true_age`, which failed before, and `the_input_of_an_absent_device_expires_by_its_true_age_after_backward_steps`. The tester's three scenarios pass on running agents.

**Failed attempt.** Moving a date back by the length of the undone step expired a recent input if the clocks went only partly back (`a_partly_undone_step_expires_no_recent_input`).
Random steps on running agents suggested that a device can date its input again before the step's round, so that the step would count twice. So a date that entered the table in the previous round moves only if it lies after the step (`a_backward_step_moves_no_date_that_may_follow_it`).
That condition for the dates of all rounds failed `the_correction_of_a_backward_step_leaves_each_input_its_true_age`.

**Cost.** One more round for each backward step. By reading: the step takes one of the log's 16 entries until the clocks have made it up; if they do so during a restart of the root, that correction ages the inputs like any unmeasured step; and a member of an earlier build endorses no such step, and computes other ages after one.

**Still open.** A backward step during a restart of the root is not measured, and the inputs count that much longer (`known_issue_inputs_expire_after_a_backward_step_during_a_restart_of_all_devices`).
A restart of a second with a step of B equals an outage of L with a step of B + L, in every disk, message and clock reading. With L above `max_input_age`, the inputs must count in the first, and must not in the second.
By reading, a date from before the step that enters the table after it, from a later boot, also counts that much longer.
With steps a few seconds apart, those runs also had single rounds that omitted a recent input or counted an expired one, before and after this fix: 24 such inputs in six runs of one schedule before, and 8 after. The longest time without a settled round was 35 s before, and 51 s after. We did not trace them.

**Lead.** On a simulated ring of seven with one dead device, a `fresh=true` call took 34 s a minute after steps of −300 s and −200 s, also without `max_input_age`. We did not trace it.

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). A round whose time goes back voids the earlier dates (`no_sequence_of_steps_with_a_backward_one_revives_an_input`).
