# A correction of the clocks made an expired input count

**Found by** a model tester, on seven running agents with `max_input_age = "60s"`. All clocks stepped back by 60 s and were corrected. A round then counted an absent device's input of 100 s.

**Cause.** A regression of [the decided steps](boot_in_1970_expires_fresh_input.md#the-input-of-an-absent-device). The log discounted the forward step from each age, and knew nothing of the backward one.

**Fix.** The proposer also measures the latest backward step, and a forward step states it with the last round before it. Inputs up to that round are discounted only the remainder, and later ones the whole step.

**Test.** `the_correction_of_a_backward_step_leaves_each_input_its_true_age`, which failed before.
On the seven agents, the input no longer counts after the correction.

**Cost.** A few bytes in each step.

## Saved clocks that are behind the log

A proposer that boots with a mesh time before the log's knows that the clocks were reset, but not by how much. It states the whole next forward step as their correction, so the outage adds to the age of the earlier inputs.

**Test.** `inputs_have_their_true_age_once_saved_clocks_behind_the_log_are_corrected`, which fails without the rule. On seven running agents, an expired input counted before the fix, and not after it.
The first version passed in the simulator and failed there, since it missed clocks within two round timeouts of the log.

**Cost.** If that step overshoots the true time, the earlier inputs age by the excess.

## Still open

A mesh whose saved clocks are past the log's time by its next round has measured no backward step, so the outage adds to no age even after the correction (`known_issue_inputs_expire_when_saved_clocks_are_corrected_after_an_outage`).
No rule is right in both of these histories, with L above `max_input_age`:

| history | the earlier inputs |
| --- | --- |
| All devices are off for L, and boot with their saved clocks, which are then corrected by L. | must not count |
| All devices restart at once, and their clocks then step forward by L (`a_step_after_a_short_restart_of_all_devices_keeps_their_inputs`). | must count |

No monotonic clock runs across the restart, so every disk, message and clock reading is the same in both. Expiring the inputs drops acknowledged ones in the second, which is worse than an input that counts for at most one more `max_input_age`.

By reading, the same holds if the proposer has restarted since the first round after the backward step, and for all but the latest of several backward steps.

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). The correction adds the outage to every age (`inputs_expire_when_saved_clocks_are_corrected_after_an_outage`).
