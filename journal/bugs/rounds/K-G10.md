# Three more fault tests had been loosened

**Found by** a model's review of the tests' history. All three pass in their strict form, with no change to the system.

| test | had become | now |
| --- | --- | --- |
| `a_dead_site_is_replaced_although_all_other_devices_restart` | The replacement could take 30 s more. | It is complete when the mesh settles. |
| `a_busy_tag_starves_neither_a_round_nor_another_tag` | It competed with the second round. | `a_busy_tag_does_not_starve_the_first_round` is added. The tag delays that round by up to 1 s of the permitted 2 s. |
| `a_late_decision_for_the_previous_cycle_leaves_the_current_one_its_binding_round` | It had readings for one cycle. | It runs with one and with two, and needs a late decision with two. |

The third test's pauses must meet the first round's decision, which this release makes about half a second later. They now cover 2.4 to 3.6 s, and still include the former 2.4 to 2.8 s.
