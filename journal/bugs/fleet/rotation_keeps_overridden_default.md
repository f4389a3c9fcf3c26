# A rotation of the operator key skipped the check of overridden defaults

Found by reading the code.

**Evidence.** `set-parameter` had set a cap to 7, and a plan lowered its default to 1. The agent refused that plan. `rotate-key operator` then copied it, and no agent refuses a new operator key, so the cap would have stayed 7.

**Fix.** `rotate-key` applies the check itself if the running manifest is an ancestor of the plan, so that no thief has signed it. `--drop-parameters` still rotates at once.

**Test.** `a_changed_default_that_a_decided_value_overrides_is_refused`.
