# A step of the clocks changed the ages of inputs (K8, K34)

**Found by** a model's review of the manual, which stated both rows. With `max_input_age`, a forward step of all clocks aged every acknowledged input, and a backward step or an epoch could void them all (K8). A backward step that no root had measured extended them (K34).

**Cause.** A table dated an input once. Every later record of that device stated the age on its monotonic clock, and the table ignored it.

**Fix.** [A later record corrects the date](../../decisions/corrected-input-dates.md). That covers every device that is reachable, and whose system has run since the submission.

**Tests.** `clocks::measured_ages`. Tests in `clocks::expiry` expected the inputs of running devices to expire, and now expect that only of the devices that have stopped or restarted.

## The other parts

| part | state |
| --- | --- |
| All systems restart, and the clocks then step forward by L. | Not detectable. An outage of L with saved clocks, which are then corrected, gives the same disks, messages and clock readings. The inputs are fresh in one history, and old in the other. |
| An outage after which saved clocks are never corrected | Not detectable. A restart of a second gives the same bytes, and its inputs are fresh. |
| A backward step within the signers' tolerance, for an absent device | **Still open.** The times of the rounds do not show it, and this table first called it undetectable. A model tester noticed that every running device measures a step of over 3 s. Test: `known_issue_a_backward_step_within_the_tolerance_extends_the_input_of_an_absent_device`. |
| An epoch whose reporters have all missed a backward step, for an absent device | Not detectable if no device has run across the step: all hold the same bytes as without it. Otherwise it is the open case below. |
| An epoch without any council disk, or with one reporter that states a step, for an absent device | Not detectable. That reporter may be the only honest witness of a step, or be corrupt, and lost disks may have held a step or not. That holds only if no devices have run since the input's date; otherwise it is the open case below. |
| A step that running devices have measured, for an absent device | **Still open.** The root could date that input by its own measurement, or ask the devices that have run. Release 0.4.0 did the first, and [that mechanism failed](../../decisions/input-ages.md#the-problem). Tests: `known_issue_a_forward_step_that_the_root_has_measured_expires_the_input_of_an_absent_device` and `known_issue_a_backward_step_during_a_restart_of_the_root_extends_the_input_of_an_absent_device`. |
| A record with an unchecked clock waits in a relay, and its device then stops. | Fixed. The leader [refuses a record that is neither timely nor checked](../../decisions/timely-records.md). Test: `a_record_with_an_unchecked_clock_gains_no_lifetime_in_a_relay`. |
