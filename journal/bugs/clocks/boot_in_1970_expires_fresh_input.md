# A reading from before the clock was set got a 200 and never counted

**Found by** a model tester, on running agents. With `max_input_age`, a device booted in 1970, took a reading, and had its clock set a second later. The reading kept its date of 1970.

**Cause.** The date was fixed at the submission. For the same reason, a step of all clocks expired every input, or none for the length of the step.

**Fix.** A boot keeps the monotonic time of its latest submission, and dates the input again after a jump of its mesh time. An entry takes the new date from a record of that boot only, so an old disk cannot bring back a wrong one.
A new input also waits until a neighbor's clock has been read, and for a first poll if one disagrees, so no round holds it with a wrong date. That covers a leaf whose clock is never set.

**Tests.** `an_input_from_before_the_clock_is_set_counts` and `inputs_expire_by_their_true_age_after_a_step_of_all_clocks`, which both failed before.

**Cost.** With `max_input_age` only: a record of each device after a step, and at most a round timeout of delay for an input beside a neighbor that disagrees.

## The input of an absent device

Only the boot that took an input can date it again, so a step still aged the input of an absent or restarted device. Now the proposer measures a forward step on its monotonic clock, and a round decides it before any age is read.
The first version discounted a step twice from an input that its device had also dated again. A step therefore applies only to dates that entered the table before its round.

**Tests.** `a_step_of_all_clocks_keeps_the_input_of_an_absent_device`, which failed before, `the_input_of_an_absent_device_expires_by_its_true_age_after_steps_of_all_clocks`,
`a_step_is_discounted_only_once_from_an_input_that_its_device_dates_again` and `a_root_endorses_no_step_that_discounts_elapsed_time`.
On seven running agents, a step of two hours left 6 contributors before the fix, and 7 after it until the inputs had truly expired.

**Cost.** One more round for each step, and a few bytes in each proposal for one `max_input_age`.

## Still open

A step while the whole root is restarting cannot be measured: every disk and clock then equals those after a power failure of that length, when the inputs must expire
(`known_issue_a_step_during_a_restart_of_all_devices_keeps_their_inputs`). The same holds for a device that boots in 1970, takes a reading and restarts before it hears a neighbor.

By reading, the age of an absent device's input is also still wrong in these cases, which have no test:

| case | effect |
| --- | --- |
| The proposer alone has restarted since the step, or the root does not endorse it. | It ages by the step. |
| An epoch without a checkpoint follows, or 16 other steps precede it, within `max_input_age`. | It ages by the step. |
| The clocks step back, and [no round decides that](undone_clock_step_extends_input.md#backward-steps). | It counts that much longer. |

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). No step is measured any more. A step of all clocks expires the earlier inputs, and answers list them.
