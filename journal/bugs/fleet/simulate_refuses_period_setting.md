# Python's `simulate` refused a `period` with a remedy that Python lacks

Found by a model tester. With the manual's `settings={"period": "60s"}`, the error said to edit scenario.json, which a Python program does not have.

**Cause.** A scenario always replaces the workflow's schedule, so the simulator [refuses that setting](../testbed/simulate_ignores_period.md), as 0.3.0 did. Neither the error nor docs/reference/python.md named the arguments that set it.

**Fix.** Both name `duration_s` and `input_window_s`. The refusal stays, and `test_simulate_refuses_a_period_in_the_settings` covers it. No test covers the wording.

**Cost.** None.
