# Heads that returned to their range kept the error of the excursion

Found by a developer, while writing the confirming runs of a transient import.

**Evidence.** The heads begin 0.2 m above the top of a convertible layer. Ten days of pumping take the linear heads far below it, where they are `out_of_range`. Five days after the wells stop, they were back in range and settled 0.24 m wrong, while MODFLOW's heads were still at the top, refilling the specific yield.

**Cause.** The stage steps on while it is out of range, so that one violation does not lose the state. The state did not record the excursion.

| option | verdict |
| --- | --- |
| The heads stay partial until the operator sets them. | With `curtail`, one centimeter beyond a cautious range would stop all water until someone has run MODFLOW. |
| Add the excursion's depth to the state's error, and let it decay at a rate that the importer measures. | This was my first plan, and it is wrong: the time to recover grows with the excursion's duration, at the same depth. The error is a missing volume. |
| One sum for the whole aquifer. | It would shrink by the smallest margin of any row, which can be 0 for ever. |
| **Each row sums its distances beyond its range, and its distances within repay that.** | Chosen. It needs no parameter. |

The chosen rule is exact in the limit that causes the bug. If the storage beyond a limit is far larger, the true head stays at that limit. The cell then lacks an inflow in proportion to the linear head's distance beyond it, and regains one in proportion to the distance within. In code, the check reads `value + excess`, and the new excess is what remains of that beyond the range.

**Measured** against MODFLOW on the ten basins of the Python tests, with eight histories each, of 1.3 to 30 times the largest valid rate for 2 to 30 steps. The table has the largest error of a head that would settle, under a tolerance of 0.1 m.

| basins | before | after |
| --- | --- | --- |
| heads above the top (2) | 0.71 m | 0.001 m |
| sill | 0.66 m | 0.032 m |
| new storage | 0.35 m | 0.034 m |
| dry layers, lake, time series | 0.20 m | 0.037 m |
| water table near a bottom, unsaturated zone | 0.07 m | 0.016 m |
| confined layers, pumped below their bottom | 25 m | 3.2 m |

The last basin's range ends at the aquifer's bottom, which [needed another rule](dry_cells_keep_error.md).

**Cost.** The heads are partial about twice as long, and far longer if the pumping keeps them near their limit. The state has one more number for each row. Only a system with `head_tolerance_m` has it, since no other promises to match a nonlinear model. While the heads are out of range, every second round fails and the next one completes it, so the sums count every second cycle in both directions. A gap of skipped cycles repays as one cycle.

**Tests.** `the_heads_of_an_imported_model_settle_only_once_their_excursion_is_made_up` failed before the fix. `test_heads_without_an_excess_are_within_the_tolerance_after_an_excursion` compares the rule with MODFLOW.
