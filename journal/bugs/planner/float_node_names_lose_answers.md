# Python nodes that are whole floats get no answers

**Fixed.** A model tester found it.

**Symptom.** For a graph with nodes such as `1.0`, which pandas makes of an edge list with a float column, `simulate` returned no answers and 0 bytes for those nodes, without an error.

**Cause.** The planner reads `1.0` as the device `1`, and the package looked its results up under `str(node)`.

**Fix.** `format_device_name` is the one conversion. Any other node that the planner renames, such as the string `"1.0"`, is refused. Copying the planner's rules for text into Python was rejected: there would be two copies.

**Test.** `test_nodes_that_are_whole_floats_get_their_answers`, with `simulate` and real agents.

**Cost.** None.
