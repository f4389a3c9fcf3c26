# Farms whose names have no ASCII letter shared one cap parameter

Found by a model tester. A cap of 20 that was set for Северная applied to Южная after the next plan.

**Cause.** The default name drops every other character, so both were `cap_farm`, and values are kept by name.

**Fix.** A default name is refused if another group of that column, capped or not, would get it too. The column `parameter` then names the cap.

**Not chosen.** Refusing every name that loses a letter would refuse `Peña`, which works. Another default would rename parameters that operators have set.
A farm that is removed in the very plan that adds its namesake still passes its value on, as a renamed farm must.

**Test.** `a_default_parameter_name_that_fits_another_group_is_refused`, in `nexmoor-plan/tests/planner/ambiguities.rs`.

**Cost.** Such files need the column `parameter`; the changelog has the step.
