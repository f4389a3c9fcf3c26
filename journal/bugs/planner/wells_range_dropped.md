# A valid range in feet was dropped

Found by a model tester: under `Min head (ft)`, or with `#N/A` in `min_head_m`, a head outside its range settled.

**Cause.** Only a name of two words had a unit, and the columns were optional ones, not limits.

**Fix.** In wells.csv and recharge.csv both are limits: units are converted, and a heading without a unit, a similar heading or a marker is refused. A heading is similar only if it resembles both `min` or `max` and `head`,
so `Max depth (m)` is still ignored. A unit at the end of any longer name would have converted columns such as `price_per_m3`, so only limits get that.

**Test.** `a_valid_range_is_converted_or_refused`, in `nexmoor-plan/tests/planner/ambiguities.rs`.

**Cost.** `NA` in these columns must become an empty cell.
