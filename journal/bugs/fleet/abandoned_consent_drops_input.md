# The consent of an abandoned plan covered another loss

Found by a model tester on running agents (`abandoned_consent_drops_input`). A plan lowered one device's capacity with `--drop-inputs`, and never ran. The next one undid that with `--running-version`, and lowered another device's
capacity without consent. The planner and the agent accepted it, and that device's acknowledged input was dropped.

**Cause.** Consent is recorded by name, all narrowings share one name, and `--running-version` replaced the comparison with the previous plan.

**Fix.** The planner compares with both. A loss since the running version needs the plan's own consent if the last step has a loss of the same name. So the script's plan is refused.

**Test.** `the_consent_of_a_plan_that_never_ran_covers_only_its_own_change` fails without the fix.

**Cost.** A plan that keeps an accepted narrowing and undoes a widening needs `--drop-inputs` again.
