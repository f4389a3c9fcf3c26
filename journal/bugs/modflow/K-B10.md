# Settled heads differ from MODFLOW's

Known since the importer was written.

**Symptom.** Far from the model's own pumping, a settled head was off by up to 0.6 m, or 3.2 m while another cell was dry. [The importer's entry](../../decisions/modflow-import.md) describes the tangent and the range of every row, which correct that.
SFR, LAK, UZF and MVR had never been measured. With a lake of 16 cells in the confined test valley, heads within their ranges were 0.78 m off at twice the pumping, and 2.3 m at four times.

**Cause.** MODFLOW's matrix holds each stage fixed, so a lake is an unlimited source. In the model, its stage falls with the heads.

**Fix.** If the model has such a package, one more run raises the heads by up to 0.1 m, in the pattern of the devices' wells. The flow of those packages, less what the fixed stages predict, is the neglected flow, and a solve gives the
error that it causes. That error grows with the head of each of their cells. So the range of those cells ends at the multiple of their rise at which the error is `boundary_tolerance_m`.
The lake's largest error in range is now 0.047 m. A stream of one reach, whose error is 0.01 m at eight times the pumping, stays in range there.

**Rejected.** The exact tangent couples all cells of a lake or a river network, which is a dense block, and needs one formulation for each cell. Comparing the run's heads instead of its flows would count solver noise and the unconfined error as the stages'.

**Test.** `test_heads_are_out_of_range_before_a_change_of_stage_makes_them_wrong` in python/tests/test_modflow_errors.py. Its three cases were 0.6 to 0.8 m off before the fix.

**Cost.** One more MODFLOW run. The lake's model settles only within about 6% of its own pumping at the default tolerance.

**What remains.** The mesh solves one linear system, and an unconfined head is not linear in the pumping, so no choice of matrix removes the error of second order. It is 0.08 m on the valley at twice the pumping, and up to 0.22 m on the Freyberg model.
`test_known_issue_an_unconfined_head_in_range_is_within_a_millimeter_of_modflow` shows it. SFR has one measurement, and UZF none.

**Second fix: a measured bound.** The range from `max_thickness_change` is relative, so a deep aquifer allowed any error in meters, and CSUB had no range at all. The importer now runs MODFLOW with all wells at their limits, for a fall and for a rise,
and narrows the limits until every answered head is within `head_tolerance_m`. python/tests/test_modflow_tolerance.py covers a deep unconfined aquifer and inelastic interbeds.
The default is 0.5 m, which is above the errors of the models in the manual. That bounds the error and does not remove it, so the bug stays open.
It costs 1 to 32 more MODFLOW runs for a model that is not linear.

**A renamed test.** `test_a_head_in_a_cell_that_modflow_dries_does_not_settle` became `test_no_head_settles_while_modflow_dries_a_cell`. It required that one head to be `out_of_range`, and now requires it of all heads.

**Closed.** A nonlinear model now needs an explicit tolerance, which answers repeat; see [refusing to guess](../../decisions/refusing-to-guess.md).
