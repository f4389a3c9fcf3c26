# The ledger released water that a corrupt standby neighbor had held back

Found by a model tester on real agents (`standby_neighbor_released`).

**Evidence.** A device with corrupt firmware had a working standby link. The device at its other end was `corrupt_neighbor` for the whole cycle, and its claim got a 504. `export` listed it as settled, with 2 m³ released.

**Cause.** Weakness had two definitions. The ledger inferred it from the round's lists and the planned links. The agent also counted standby links, and stated that it was held back only if it accused a neighbor that the round did not list, which was its guess at what the ledger could not infer.
[Counting failed links](../rounds/dead_neighbors_count_as_robust.md) would have opened the same gap for every dead neighbor.

**Fix.** The ledger's inference, `list_weaknesses`, is in the core. An agent calls it too, and states that it is held back whenever its own label is weak and that function says otherwise. Recorded cycles are derived as before.

**Cost.** A weak device runs one further test of robustness for each binding round.

**Test.** `a_device_that_a_dead_or_a_corrupt_standby_neighbor_holds_back_has_no_released_water` fails without the fix.
