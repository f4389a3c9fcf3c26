# A restart kept an input's date in the past

**Found by** a model tester, on eight running agents with `max_input_age`. A device booted cut off with an unset clock, stored a reading and restarted. The reading was acknowledged, replaced a valid one, and never counted.

**Cause.** Only the boot that took an input dated it again. The disk did not say that the date was unchecked.

**Fix.** With an unchecked date, the disk stores the last checked one. The next boot checks the time before it sends the input, whose true date is between that one and the boot.
A date outside that range is corrected by the error of the device's clock, or else becomes [the nearest possible one](restart_revives_expired_input.md), and for an unset clock the time of the boot.

**Tests.** `an_input_dated_in_the_past_counts_after_a_restart`, which failed before, and `only_an_impossible_date_changes`. On the eight agents, the reading now counts, with its true age.

**Cost.** One more write for such an input, and a clock poll before that boot's record. If an unset clock was also set or reset between the boots, the input counts for one `max_input_age` from the boot.
An earlier build cannot read the state while it has an unchecked date.

## A possible date stays, even if it is wrong

A device has a checked reading from 6:00. It boots cut off, stores a reading at 8:00 by its clock, and stops. It boots again at 10:00, with 8:00 on its clock.

| history | true date | with `max_input_age = "1h"` |
| --- | --- | --- |
| The clock was two hours behind, and the restart took no time. | 10:00 | It must count. |
| The clock was right, the device was off for two hours, and it booted with its saved clock. | 8:00 | It must not. |

Every disk, message and clock reading is the same in both, so no rule is right in both (`known_issue_an_input_with_a_possible_wrong_date_counts_for_its_true_age`).

**Closed** by [the rule that an age is an upper bound](../../decisions/input-ages.md). The stored date no longer uses the device's clock (`an_input_with_a_possible_wrong_date_counts_for_its_true_age`).
