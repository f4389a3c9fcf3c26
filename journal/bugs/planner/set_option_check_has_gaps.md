# The check of an omitted `--set` refused its own remedy, and missed two cases

A model tester found all three on real agents, in the [fix of the omitted option](omitted_set_reverts_setting.md).

| script | how it showed | cause |
| --- | --- | --- |
| `moved_set_option_is_refused` | The refusal advises moving the option to workflow.toml. The next plan was refused with the same advice. | `plan` looked for moved options only in the last plan, which was the refused one without them. |
| `dependent_set_option_is_reverted` | After `--set period=300s --set input_window=90s`, a plan without both warned only of the period. The mesh took the next one, with an input window of 1 s. | Each option was tried alone, and one that the files refused counted as obsolete. |
| `rotation_reverts_set_option` | A rotation of the operator key carried a refused plan into the mesh, and `quorum=0.9` ended. | No agent refuses a new operator key, and `rotate-key` did not check the options. |

**Fix.** `plan` also tries each option that one of the last 16 archived plans had, and that has ended without consent. An option is obsolete only if its stage is gone. `rotate-key` lists a reverted option among its losses.

**Cost.** An option that its stage no longer allows now needs `--accept-loss`. A plan directory without its archive needs that for a moved option too, after a plan without it.

**Tests.** `a_set_option_needs_no_consent_once_it_is_in_the_files_after_a_plan_without_it`, `a_set_option_that_is_valid_only_with_another_is_not_reverted_in_silence` and `a_plan_that_reverts_a_set_option_of_the_running_one_needs_consent`.
