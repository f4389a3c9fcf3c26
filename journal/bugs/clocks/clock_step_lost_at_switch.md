# A manifest switch after a clock step dropped acknowledged inputs

**Found by** a model tester, on seven running agents with `max_input_age = "1h"`. After a step of two hours and a key rotation, the inputs of an absent and a restarted device no longer counted.
Without the rotation, the restarted device's status showed `input_expired` while its input counted.

**Cause.** A succession kept the dates in the tables, and not the decided steps. The status ignored the steps.

**Fix.** Each report states the steps of its latest checkpoint, and the succession inherits those whose reporters alone would vouch for the checkpoint. The status discounts the steps from a counted input of an earlier boot.

**Tests.** `the_input_of_an_absent_device_expires_by_its_true_age_after_a_step_and_two_switches`, and `a_step_adds_nothing_to_the_input_age_in_the_status_of_a_restarted_device`. The second was run before the fix, and failed.
On the seven agents, all inputs now count after the rotation, and the status shows the true age.

**Cost.** One byte in each report, and the steps if there are any. By reading, an epoch without a checkpoint still loses them.

## The status outside the committees

Such a device still counted the step, since it held no decision with it. While a round counts an input of an earlier boot, the device now fetches the latest decision from its site:
after the first round that follows its boot or a jump of its mesh time, and whenever the steps that it knows leave that input expired.

**Tests.** `a_step_adds_nothing_to_the_input_age_in_the_status_outside_the_committees`, which failed before, and `the_status_outside_the_committees_discounts_a_short_step_while_the_device_was_off`.
On 40 running agents, 18 of 23 restarted devices showed an age of 7,270 s before the fix, and all 72 s after it.

**Cost.** With `max_input_age`, that fetch. Between a step and the next round, the status still counts the step.
