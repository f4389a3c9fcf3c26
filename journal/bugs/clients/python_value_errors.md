# The Python client raised other errors than its own

A model tester found that `report_delivery` of a NaN raises `ValueError`, although every exception is documented to be a `NexmoorError`. So did an input of another type, and a suspension of an unknown device.

**Cause.** The errors of `json.dumps`, `float` and the client's own checks were passed on.

**Fix.** They are an `InvalidValueError`. It is also a `ValueError` and a `TypeError`, so earlier programs still catch it.

**Test.** `test_a_value_that_cannot_be_sent_raises_an_error_of_the_package`.
