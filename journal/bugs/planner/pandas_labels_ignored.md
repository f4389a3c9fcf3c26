# pandas labels that spelled the nodes differently were read by position

Found by a model tester on real agents.

**How it showed.** `read_csv` turned the devices `001` to `006` into 1 to 6. The recharges went to the nodes in the graph's order, and a head settled at 8.5 m for 17.4 m.

**Cause.** `order_by_node` refused labels only if some were nodes exactly.

**Fix.** It also refuses labels that match a node apart from case, punctuation and leading zeros, unless all do so in the graph's order, and a named row index with one label for each node that matches none.
It does not reorder by such a match, since `1` and `01` may be two devices.

**Test.** `test_labels_that_spell_the_nodes_differently_are_refused` failed before the fix. The tester's script is now refused.

**Cost.** A program with an unrelated named index, such as `cell`, must pass `.to_numpy()`.
