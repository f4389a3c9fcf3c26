# Python's `simulate` left out an input that lacked a field

It was a lead from a model's reading of the code, and the test below showed it.

**Cause.** `simulate` writes the inputs to readings.csv, where a missing field or `None` becomes an empty cell. The simulator skips such a row with a note, which Python does not show. So the answers settled without that device, although an agent's client would have had an error.

**Fix.** `simulate` raises `ValueError`, with the node and the fields. A value outside its field's limits is still submitted, and refused by the simulated agent, since that is how a failing sensor is modeled.

**Test.** `test_simulate_refuses_an_input_that_lacks_a_number`, which failed before.

**Cost.** A program that relied on the omission must remove the node from `inputs`.
