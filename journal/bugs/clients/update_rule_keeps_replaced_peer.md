# An update rule got a replaced device's value for ever

Found by a model tester on real agents (`update_rule_keeps_replaced_peer`).

**Evidence.** A neighbor published 99 and died, and a plan replaced it. The agent dropped that value, but every later step passed it to `update`.

**Cause.** `iterate_update_rule` keeps a peer's last value when a read returns nothing, so that a restart of the agent interrupts no rule. It dropped a value only if the peer's name was gone.

**Fix.** In the step that first sees a new manifest version, the rule drops each value that the agent no longer returns. A rule with explicit `peers` now reads the status in each step too.

**Test.** `test_a_rule_drops_the_value_of_a_replaced_device` fails without the fix.

The tester also noticed by reading that `set_suspension("12")` suspended the devices 1 and 2. A string is now a `TypeError`.
