# A reading from before the clock was set got a 200 and never counted

**Found by** a model tester, on running agents. With `max_input_age`, a device booted in 1970, took a reading, and had its clock set a second later. The reading kept its date of 1970.

**Cause.** The date was fixed at the submission. For the same reason, a step of all clocks expired every input, or none for the length of the step.

**Fix.** A boot keeps the monotonic time of its latest submission, and dates the input again after a jump of its mesh time. An entry takes the new date from a record of that boot only, so an old disk cannot bring back a wrong one.
A new input also waits until a neighbor's clock has been read, and for a first poll if one disagrees, so no round holds it with a wrong date. That covers a leaf whose clock is never set.

**Tests.** `an_input_from_before_the_clock_is_set_counts` and `inputs_expire_by_their_true_age_after_a_step_of_all_clocks`, which both failed before.

**Cost.** With `max_input_age` only: a record of each device after a step, and at most a round timeout of delay for an input beside a neighbor that disagrees.

## Still open

Only the boot that took an input knows its age. A step of most clocks therefore still ages the input of a device that is absent or has restarted since
(`known_issue_a_step_of_all_clocks_keeps_the_input_of_an_absent_device`). A device that boots in 1970, takes a reading and restarts before it hears a neighbor has that input expired too.
For the restarted device no fix exists, since its disk and clock equal those of a device that was off for that long. For the absent one a round would have to shift every date of its tables. We did not attempt that.
