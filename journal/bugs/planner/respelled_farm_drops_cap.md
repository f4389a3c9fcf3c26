# Respelling a farm dropped the cap that was set for it

Found by a model tester by reading. After `Old Mil` became `Old Mill`, `plan` replaced `cap_farm_old_mil` by `cap_farm_old_mill`. Values are kept by name, so the cap returns to the file's default.

**Cause.** The default parameter name depends on the spelling, and the planner did not compare it with the previous plan.

**Fix.** A new default name is refused if its cap shares a device with a cap that the same plan removes. The column `parameter` then states the former name to keep the value, or another to drop it.

**Not chosen.** Keeping the former name unasked would also pass a value to a farm that was split or merged.

**Test.** `a_respelled_group_needs_a_parameter_name`, which [a later fix](renamed_parameter_refills_allotment.md) has replaced. A second model saw it fail without the fix. `nexmoor plan` accepted such files without the fix, and refuses them with it.

**Cost.** The planner does not know whether a value was set, so it also asks when none was.
