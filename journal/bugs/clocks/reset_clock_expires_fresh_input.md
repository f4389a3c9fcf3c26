# A reading from a reset clock can expire at once

Found by a model tester on running agents. A cut-off device with a reset clock stored a reading and rebooted, and the reading got the date of the previous one.
No rule is right: [two histories](restart_revives_expired_input.md#still-open) that no device can tell apart need different dates. `known_issue_an_input_from_a_reset_clock_counts_if_the_clock_is_set_before_the_next_boot` is expected to fail.

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). The stored date no longer uses the device's clock (`an_input_from_a_reset_clock_counts_if_the_clock_is_set_before_the_next_boot`).
