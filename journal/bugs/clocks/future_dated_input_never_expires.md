# A restart kept an input's date in the future

**Found by** a model tester, on eight running agents with `max_input_age = "60s"`. A device booted cut off with its clock a year ahead, stored a reading and restarted. The reading still counted after 130 s.

**Cause, fix and cost.** Those of [a date in the past](restart_freezes_wrong_input_date.md). An input's age was 0 until its date.

**Test.** `an_input_dated_in_the_future_expires_after_a_restart`, which failed before. On the eight agents, the reading now expires.
