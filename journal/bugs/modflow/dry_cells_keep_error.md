# Heads settled meters wrong after cells had been dry

**Found by** a developer, while measuring [the excess of an excursion](excursion_error_stays.md).

**Cause.** That rule repays the missing water if the aquifer stores at least as much beyond the range as within. Below its bottom it stores nothing. A second trigger showed in the measurement of this fix: without `NEWTON`, a dry cell leaves the model for good, also one of an upper layer.

| option | verdict |
| --- | --- |
| Weight the excess below the bottom. | No weight is right for a cell that never returns. |
| Every excursion stays until the operator sets the heads. | With `curtail`, one centimeter beyond a cautious range would stop all water. |
| **Only an excursion below a row's dry head stays.** | Chosen. Nobody knows the heads then, so the answer is partial and names the remedy. |

**Fix.** The importer writes `dry_head_m`. For convertible storage it is the bottom of the cell's column. For a convertible cell it is halfway to that bottom, where the tangent of unconfined flow has lost the whole thickness, and without `NEWTON` at least the cell's own bottom.
A row below it gets an excess that no head repays, so the state needs no further element. Raising `state_version` clears it.

**Measured** against MODFLOW on 13 basins, with seven histories each, of 1.3 to 30 times the largest valid rate for 2 to 30 steps. The table has the largest error of a head that would settle, under a tolerance of 0.1 m.

| basins | before | after | histories that stay partial |
| --- | --- | --- | --- |
| confined layers, pumped below their bottom | 3.2 m | 0.021 m | 6 of 7 |
| a thin upper layer without `NEWTON` | 0.42 m | 0.005 m | 5 of 7 |
| the other eleven | 0.047 m | 0.047 m | 6 of 77, each at 30 times the rate for 10 steps, after which no head had settled before either |

**Cost.** After such an excursion the operator has to set the heads. A model that an earlier release has imported lacks the column, and has to be imported again.

**What remains.** While the heads are out of range, the state sees every second cycle, so it misses a dip of a single cycle.

**Tests.** `heads_that_have_been_dry_stay_partial_until_the_operator_sets_them` failed before the fix. `test_no_head_settles_outside_the_tolerance_after_cells_have_been_dry` compares the rule with MODFLOW, and its first case was an expected failure.
