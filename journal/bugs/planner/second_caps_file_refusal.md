# A plan with two caps files was refused

Found by a model tester with `nexmoor plan`, as a regression of the refusal of a respelled group. A cap that was added to the first stage's file was said to replace one of the second stage, which stayed.

**Cause.** The check ran before the later file had added its parameters, so those looked removed.

**Fix.** A stage's check leaves out the caps of the later stages.

**Test.** `an_added_cap_replaces_no_cap_of_a_later_stage`, which failed before. [A later fix](../fleet/K39.md) has replaced that check and its test.

**Cost.** A cap that one plan both respells and moves to an earlier stage is not noticed.
