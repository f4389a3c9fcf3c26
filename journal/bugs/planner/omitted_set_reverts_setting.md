# A plan reverted an omitted `--set`

Found by reading the manual (K39).

**Evidence.** A mesh ran a plan with `--set max_input_age=5h`. The next plan lacked the option, and the mesh lost the limit after a warning in the report. The same would end `curtail`.

| option | assessment |
| --- | --- |
| The next plan inherits the option. | It would inherit those of an abandoned plan too, and hide a later edit of workflow.toml. |
| `plan` refuses. | It does not know whether the previous plan ever ran. |
| The agent refuses, against the manifest that it runs. | Chosen. `--accept-loss KEY` consents. |

The planner reads the files again with each omitted option, and consents by itself if that changes nothing, as after a move to workflow.toml. A new operator key is not refused, since a thief may have planned the running manifest.

**Test.** `a_plan_that_reverts_a_set_option_of_the_running_one_needs_consent`.
