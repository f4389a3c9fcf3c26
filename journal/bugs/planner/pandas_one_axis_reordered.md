# A matrix with labels on one axis was reordered on that axis only

**Fixed.** A model tester found it on running agents. It is a regression of [the fix for pandas labels](recharge_series_ignores_index.md).

**Symptom.** A square DataFrame had the nodes as column names, in another order than the graph's, and row numbers as its index, as `read_csv` returns it. Its columns were reordered and its rows were not, so the mesh solved another system.

**Cause.** `order_by_node` handled each axis by itself.

**Fix.** The unlabelled axis may follow the graph or the labelled axis, and nothing tells which. Such a matrix is refused, unless both orders are the same. Applying one order to both axes was rejected as another guess.

**Test.** `test_a_square_matrix_with_reordered_labels_on_one_axis_is_refused` fails without the fix, for both axes.

**Cost.** Such a program must label both axes, or add `.to_numpy()`.
