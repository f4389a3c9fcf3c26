# A cap passed to another farm, a moved cap lost its value, and `--set` was forgotten

Found by a model that read the journal and the reference (K39), and reproduced with `nexmoor plan`.

| fault | cause | fix | test |
| --- | --- | --- | --- |
| One plan removed a farm and gave its parameter name to a new one, which inherited the set value and the usage. | Only names were compared. | A name whose new group shares neither a device nor its label with the former one is a loss. | `a_parameter_name_passes_to_another_farm_only_with_consent` |
| A cap that was respelled and moved to an earlier stage lost its set value. | Each caps file was checked while it was read, before the later ones. | That check is gone. The [one comparison](../../decisions/plan-descent.md) sees two whole manifests. It also covers any other renamed parameter. | `a_cap_that_is_renamed_and_moved_to_an_earlier_stage_needs_consent`, `a_renamed_parameter_needs_consent` |
| The next plan reverted a `--set` in silence. | Nothing recorded it. | The manifest records the options, and the report names each that a plan omits. An omission that loses anything stored is refused like any other loss. | `the_report_names_each_set_option_that_a_plan_omits` |

**Not chosen.** Repeating a `--set` in later plans would let a plan that never ran change the next one, and would override a later edit of workflow.toml. Refusing every omission would break the documented way to undo a trial.
So an omitted `--set` that loses nothing stored still reverts, with a warning.

**Cost.** The options' text in the manifest.
