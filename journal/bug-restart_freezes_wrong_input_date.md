# A restart keeps an input's date in the past

**Open. Found by** a model tester, on eight running agents with `max_input_age`. A device booted cut off with an unset clock, stored a reading and restarted. The reading was acknowledged, replaced a valid one, and never counted.

**Cause.** By reading: only the boot that took an input knows its age on a monotonic clock, so no later boot dates it again. The disk does not say that the date was unchecked. No fix was tried.

**Test.** `known_issue_an_input_dated_in_the_past_counts_after_a_restart`.
