# An imported model was out of range at its own pumping

It was a model tester's lead. A model then saw it in 3 of 26 random models. The heads were partial, not wrong.

**Cause.** One of the three had a well in a confined cell whose head was below its bottom, so that row had no lower limit. The runs that confirm the wells' range started at the widest fall, which was infinite, and halving it changed nothing. After 16 runs the fall was set to 0 for every well.

The other two were right. `AUTO_FLOW_REDUCE` had cut their wells to between 46% and 99% of the nominal rates. Both are in range at the rates that MODFLOW pumps, and the manual now says so.

**Fix.** A head without a lower limit starts those runs with the thickness of its cell.

**Wrong guess.** The heads were outside their ranges by 1e-9 m, which looked like rounding. A margin would have passed the check, and left the wells no range.

**Test.** `test_a_well_without_a_lower_limit_leaves_the_other_wells_a_range`, which failed before. It runs MODFLOW, but no agents, whose code is unchanged.

**Cost.** None.
