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
| A backward step within the signers' tolerance, for an absent device | Fixed. This table first called it undetectable, and a model tester noticed that every running device measures a step of over 3 s. [The root decides its length](../../decisions/measured-steps.md). Test: `a_backward_step_within_the_tolerance_extends_no_input_of_an_absent_device`. |
| An epoch whose reporters have all missed a backward step, for an absent device | Not detectable if no device has run across the step: all hold the same bytes as without it. Otherwise it is the open case below. |
| An epoch without any council disk, or with one reporter that states a step, for an absent device | Not detectable. That reporter may be the only honest witness of a step, or be corrupt, and lost disks may have held a step or not. That holds only if no devices have run since the input's date; otherwise it is the open case below. |
| A forward step that the root has measured, for an absent device | Fixed [in the same way](../../decisions/measured-steps.md). Test: `a_forward_step_that_the_root_has_measured_keeps_the_input_of_an_absent_device`. |
| A short backward step that only devices outside a root's quorum have measured, for an absent device | **Still open.** In its test, one device has run across the step. A corrupt device could send the same records without a step, and would then expire an honest device's input. With many such devices, a poll of their measurements could decide it, and was not built. Test: `known_issue_a_backward_step_during_a_restart_of_the_root_extends_the_input_of_an_absent_device`. |
| A record with an unchecked clock waits in a relay, and its device then stops. | Fixed. The leader [refuses a record that is neither timely nor checked](../../decisions/timely-records.md). Test: `a_record_with_an_unchecked_clock_gains_no_lifetime_in_a_relay`. |
