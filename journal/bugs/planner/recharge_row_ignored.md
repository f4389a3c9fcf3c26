# `row` in recharge.csv was ignored beside `node_id`

Found by a model tester: after two devices had exchanged wells, a head settled at 36.5 m for 14.5.

**Cause.** `node_id` took precedence, and an earlier read had marked `row` as used, so no note named it.

**Fix.** `row` decides, and a line whose `node_id` has no well at that row is refused. The label may be empty, for a row without a well.

**Test.** `a_row_beside_a_device_must_be_that_devices_row`, in `nexmoor-plan/tests/planner/ambiguities.rs`.

**Cost.** None.
