# Partly open: a first plan takes the wrong rows from files that are sorted alike (K35)

**Found by** a model's review of the journal. Without a wells.csv, the k-th device pumps at row k. If nodes.csv and recharge.csv were both sorted, as by farm, the heads of another aquifer were `settled`.

**Cause.** The [geometric check](../../decisions/refusing-to-guess.md#rows) asks whether the couplings look random. That needs about 25 devices, and a sort that separates most neighbors.

**Fix.** A file often begins in the order of its names, so the planner ranks the couplings in that order too. It refuses the file's order if the names' order is better by four standard deviations. Comparing two orders takes far fewer devices than judging one: 12 suffice on a chain.

**Still open.** Without positions, or if the original order was not that of the names, the sorted directory equals a correct one for another aquifer, byte for byte. The matrix names no device, so no check can refuse one and accept the other.
Requiring a wells.csv would refuse every documented directory. The radio links could stand in for positions, and would refuse correct systems that are no aquifers, so we did not use them.

**Tests.** `files_that_are_sorted_alike_are_refused_if_the_order_of_the_names_fits_the_matrix` fails without the fix. `known_issue_files_that_are_sorted_alike_take_the_wrong_rows_without_positions` shows the rest.
