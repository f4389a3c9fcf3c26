# A switch dropped the cycle's binding answer

**Found by.** [Fleet changes](../../decisions/fleet-changes.md) lists the restart. The finder of the other case is not recorded.

**Symptom.** After a switch to other stages, parameters or a later period, a device had no binding answer for the rest of the cycle.

**Cause.** The API found the answer by its stage's index, so the agent kept it only under an equal layout.

**Fix.** The answer is found by name, and kept if both manifests agree on the current cycle. The loss in a restart was [fixed apart](restart_after_switch_loses_binding.md).

**Tests.** The simulations `the_binding_answer_outlasts_a_change_of_the_stages_the_parameters_and_the_period` and `a_restart_after_a_switch_keeps_the_binding_answer_of_that_cycle`.
On 5 running agents, a stage that was inserted before the mean cost its binding answer without the fix, and not with it.
