# An allocation with a custom cost ignored caps.csv

Found by a model tester: a farm that was capped at 2 m³ got 12, settled and binding.

**Cause.** Only a stage with the processor name `allocation` read the file, so the processor's own refusal of caps never saw it.

**Fix.** Every stage with a `quota` setting counts as an allocation, and a custom cost then refuses the caps at `plan`. A caps.csv that no stage reads gets a note.

**Test.** `caps_reach_a_custom_allocation_and_an_unread_file_is_noted`, in `nexmoor-plan/tests/planner/ambiguities.rs`.

**Cost.** Such a workflow needs `caps = []` to run beside a caps.csv.
