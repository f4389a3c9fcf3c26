# Open: heads that return to their range keep the error of the excursion

Found by a developer, while writing the confirming runs of a transient import.

**Evidence.** The heads begin 0.2 m above the top of a convertible layer. Ten days of pumping take the linear heads far below it, where they are `out_of_range`. Five days after the wells stop, they are back in range and would settle, while MODFLOW's heads are still at the top, refilling the specific yield.

**Cause.** The stage steps on while it is out of range, so that one violation does not lose the state. No confirming run covers a history that leaves the ranges, and the state does not record one.

| option | why not |
| --- | --- |
| The state records the excursion, and the heads stay partial until the operator sets them. | With `curtail`, one centimeter beyond a cautious range would stop all water until someone has run MODFLOW. That is the loss which deferring the step has removed. |
| Add the excursion's depth to the state's error, and let it decay. | The proven rate of decay is 1 unless every row leaks, so it equals the first option. A rate that the importer measures would need a new column and a new field of the state. It is the fix to try. |

**Test.** `test_known_issue_heads_that_return_to_their_range_keep_the_error_of_the_excursion`.
