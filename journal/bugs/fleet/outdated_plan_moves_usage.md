# A plan from an outdated backup gave the usage and the heads to other farms and rows

Found by a model tester on running agents (`outdated_plan_moves_usage`, and `outdated_plan_refills_allotment` with the same cause). Version 2 moved a valve to another farm. The office's files were then restored, and the operator
planned until the version number was accepted. The balances 8,892 and 988 settled as 860 and 9,000, under the report "state: continues". If the backup preceded the allotments, every usage returned to 0.

**Cause.** A log migration reads the earlier log by its version alone, and the backup had planned another manifest with that version. Agents compared only a list of fields, which lacked the state's history.

**Fix.** A manifest [lists its ancestors](../../decisions/plan-descent.md), and an agent refuses one that does not descend from the manifest that it runs. The refusal of an older version now names the remedy too.
So the scripts' plans are refused. A rotation of the operator key need not descend. It is refused if it would lose a state, and as an epoch it moves each element by its key.
My first version forced that move with a new `layout_manifest`. The migration then took a missing series for a new one, and refilled an allotment that a thief had removed. It is now lost instead, and answers say so.

**Tests.** `any_plan_from_an_outdated_backup_is_refused_and_the_named_remedy_keeps_the_usage`, `a_rotation_of_the_operator_key_from_a_backup_resets_a_state_only_with_consent` and
`a_rotation_that_restores_an_allotment_which_a_stolen_key_has_ended_does_not_refill_it`.

**Cost.** About 10 bytes of manifest for each earlier plan. A harmless plan from a backup is refused as well.
