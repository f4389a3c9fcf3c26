# The valve controller skips cycles that the ledger bills

Open. A model compared the ledger with the controller's deliveries on 12 agents under kills and restarts: 42 of 234 billed allocations were not delivered.

**Cause.** The controller skips the cycle of its start and the round in which its agent catches up, and gives up on a cycle at the first failed request. The agent offers the round in each case.

**Failed attempts.** Serving the first cycle and retrying until the cycle's end left 39 of the 42, probably because a boot in the input window catches up in the binding round.
Delivering that round too, by the status's `incarnation`, passed against the scripted agent, but delivered 0 of 231 on real agents after a power failure. The likely cause is that the Python `Status` lacks that field. Both were dropped.

**Test.** `test_known_issue_a_start_before_the_binding_round_delivers_that_cycle` in python/tests/test_valve_controller.py is expected to fail.
