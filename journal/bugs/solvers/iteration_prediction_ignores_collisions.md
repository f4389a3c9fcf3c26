# The planner predicted 20 s for an iteration that took 230 s

**Found by** a model tester, with the script `iteration_prediction_ignores_collisions`. On the default radio, `push_sum` on 24 devices did not settle in its cycle, and the planner gave no warning.

The script began to pass when [units were paced to the medium](iteration_stops_rounds.md), since the stage then just fits the cycle. The prediction was as wrong as before, and `power_method` on 49 devices still failed without a warning.

**Cause.** The prediction counted link delays and a device's own airtime, and was fitted without collisions.

**Fix.** An iteration takes at least three paced updates, by the formula that the units use. The factor is fitted to these simulated grids on `wisun`, seed 1:

| method | devices | predicted before | predicted now | simulated |
| --- | --- | --- | --- | --- |
| `push_sum` | 12 | 8 s | 89 s | 109 s |
| `push_sum` | 24 | 20 s | 236 s, with a warning | 227 s |
| `push_sum` | 49 | 26 s | 309 s, with a warning | 280 s |
| `power_method` | 12 | 19 s | 206 s, with a warning | 221 s |
| `power_method` | 24 | 22 s | 245 s, with a warning | 275 s |
| `power_method` | 49 | 25 s | 302 s, with a warning | unsettled |

The predictions for the same grids without collisions are unchanged.

**Test.** `the_prediction_allows_for_collisions`.
