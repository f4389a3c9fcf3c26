# An outage passed for the correction of a backward step

Found by a model tester on running agents (`ahead_clocks_with_pause`), as the [stated cost](short_correction_stops_irrigation.md) of an earlier fix.

**Symptom.** All clocks stepped back by two periods of 20 s, and were never set. All agents paused for 15 s as the clocks reached the state's cycle. The next heads were settled, although the state guide says that they stay partial until the operator acts.

**Cause.** The log saw only the times of its rounds, so a missing round looked like a forward step.

**Fix.** The proposer states how far its mesh time has stepped against its monotonic clock since the last round, and only that counts. An endorser caps the claim by its own measurement.

| option | result |
| --- | --- |
| Each endorser uses its own measurement. | A root in which some members have restarted would agree on no header. |
| Count a gap unless a running root has measured that it is no step. | That fixes a pause, and leaves a blackout, in which no device can tell the two apart. |
| Count no unmeasured gap. | A fleet that boots in 1970, and boots again with right clocks, would need an operator. |
| **Count an unmeasured gap only for clocks that preceded the latest plan.** | Those were behind for certain. |

**Tests.** `an_outage_does_not_pass_for_the_correction_of_a_backward_step` and `clocks_that_precede_the_plan_can_be_set_during_an_outage`.

**Cost.** Clocks that are behind by less than the age of the plan, and are set while the proposer is off, now leave the heads partial until the operator acts. A corrupt proposer can cause the same by claiming no step.
