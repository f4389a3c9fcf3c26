# A restart keeps an input's date in the future

**Open. Found by** a model tester, on eight running agents with `max_input_age = "60s"`. A device booted cut off with its clock a year ahead, stored a reading and restarted. The reading still counted after 130 s.

**Cause.** That of [a date in the past](bug-restart_freezes_wrong_input_date.md). An input's age is 0 until its date. No fix was tried.

**Test.** `known_issue_an_input_dated_in_the_future_expires_after_a_restart`.
