# A plan without a stage ended its state, even if it never ran

Found by a model that read the guide (K3), and reproduced on a running agent. One plan lacked the allotments and the next restored them. The mesh ran only the second, and every usage returned to 0. A renamed stage began again too, and only the report said so.

**Cause.** The planner looked for a stage's history only in the previous plan, and nothing compared the result with the running manifest.

**Fix.** A manifest keeps the histories of the states that its ancestors have ended, and a restored stage takes its own up again. The migration then continues the series if the log still has it.
A plan that ends a state is refused until the operator [accepts that by name](../../decisions/plan-descent.md). That includes a change between a transient and a steady aquifer.

**Tests.** `a_plan_without_a_stage_ends_its_state_only_if_it_runs`, `a_state_ends_only_with_consent_and_only_if_that_plan_runs`, `a_steady_model_ends_the_heads_only_with_consent` and `a_custom_processor_ends_an_element_only_with_consent`.

**Cost.** About 35 bytes of manifest for each state that has ever ended.
