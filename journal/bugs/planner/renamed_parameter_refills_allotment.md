# A new parameter name refilled a farm's allotment

Found by a model tester on running agents (`renamed_parameter_refills_allotment`). The operator corrected a farm's spelling, and wrote the new parameter name as the planner's refusal had offered. The farm got its allotment twice, under the report "state: continues".

**Cause.** The usage belongs to the parameter's name. The refusal spoke only of set values, and the report only of whole stages.

**Fix.** The [one comparison](../../decisions/plan-descent.md) lists each usage that ends, also by `none` in `allotment_m3`, and the plan is refused until the operator names it. The script's plan is therefore refused.
The report lists each allotment with its next reset, and marks those that are new.

**Tests.** `a_renamed_group_keeps_its_parameter_name_or_needs_consent`, `lifting_an_allotment_needs_consent_and_lifting_a_cap_does_not` and `the_report_has_each_allotment_with_its_next_reset`.

**Cost.** A new name in the column `parameter` no longer counts as consent.
