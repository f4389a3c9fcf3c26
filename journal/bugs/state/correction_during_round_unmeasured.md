# A correction during a round was not measured

**Found by** a model tester on running agents (`boot_and_sync.py`). After a power failure, twelve devices booted within 30 s from saved clocks, and each clock was set within a minute of its boot. In 2 of 27 runs, one of them with added logging, `clock_behind_state` became permanent, although every clock had been set while its agent ran.

**Cause.** The [measurement of forward steps](outage_passes_for_correction.md) began too late in two cases. The margin is about one period, so a lost part of the correction can exceed it.

| case | lost |
| --- | --- |
| The first round of a boot is read, the mesh time steps, and the root endorses it afterwards. | that step, since the measurement began at the endorsement. It was 325 s in the traced run. |
| The mesh time steps after a draft, by less than three round timeouts. | that step, since the decision still had about the current time, and began the measurement anew. This followed from the code. |

**Fix.** After a decision, an endorser measures from its endorsement of that round (`forward_steps.rs`). If the round has counted no step, the measurement begins earlier by the round's age, as far as this boot has seen a step that explains it.

| option | verdict |
| --- | --- |
| Refuse every summary from before a step. | A root cannot tell a short step from a delay. |
| Measure from the round's time at every decision. | Each round's duration would count as a step. |
| Measure from the boot. | A device that boots in 1970 and then follows its neighbors would count any outage. |

**Cost.** The first round of such a device can count its own age, a few seconds, as a step.

**Tests.** `a_step_before_the_first_draft_of_a_boot_counts_as_a_correction` and `short_steps_between_a_draft_and_its_decision_count_as_corrections` failed before the fix.
