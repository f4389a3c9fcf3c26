# An iteration's last check used the airtime of the next extra round

Found by the earlier script `iteration_starves_rounds`, which passed on f040e541 and failed with the [airtime reserve](../../decisions/airtime-reserve.md). The bug is in no release.

**Evidence.** At a duty cycle of 5%, an `admm` stage that does not converge ran until the budget stopped it. New inputs of an independent `mean` then had no round for 50 s. The simulator took 120 s.

**Cause.** An iteration stopped 15 s of refill before an extra round would lack airtime. Its last check comes after that stop, and costs more. Before the reserve, an iteration left 270 s.

**Fix.** It leaves 135 s. That is half of the former margin, and the only value that we tried; the cost of a check is not measured.

**Cost.** An iteration that the budget limits gets 120 s of refill less.

**Test.** `an_iteration_that_the_budget_stops_leaves_airtime_for_an_extra_round` takes 12 s, and 120 s without the fix. Its first form, on the testbed's default radio and with one new input, passed without the fix.

The slower pace of iterates has a further cost, which stays: the example `solar-farm` on 8 real agents took 64 s on f040e541, and had not settled after 114 s on a loaded machine (`warm_start_never_reaches_zero`). Pacing only after a measured collision is the fix to try.
