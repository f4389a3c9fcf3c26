# A manifest switch after a clock step dropped acknowledged inputs

**Found by** a model tester, on seven running agents with `max_input_age = "1h"`. After a step of two hours and a key rotation, the inputs of an absent and a restarted device no longer counted.
Without the rotation, the restarted device's status showed `input_expired` while its input counted.

**Cause.** A succession kept the dates in the tables, and not the decided steps. The status ignored the steps.

**Fix.** Each report states the steps of its latest checkpoint, and the succession inherits those whose reporters alone would vouch for the checkpoint. The status discounts the steps from a counted input of an earlier boot.

**Tests.** `the_input_of_an_absent_device_expires_by_its_true_age_after_a_step_and_two_switches`, and `a_step_adds_nothing_to_the_input_age_in_the_status_of_a_restarted_device`. The second was run before the fix, and failed.
On the seven agents, all inputs now count after the rotation, and the status shows the true age.

**Cost.** One byte in each report, and the steps if there are any. By reading, an epoch without a checkpoint still loses them.

## Still open

The status of a device outside the committees still counts the step (`known_issue_a_step_adds_nothing_to_the_input_age_in_the_status_outside_the_committees`). By reading, it holds no decision with the step.
