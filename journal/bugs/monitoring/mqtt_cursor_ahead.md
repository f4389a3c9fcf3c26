# An MQTT cursor of the future published nothing

Found by a model reviewer of the code. A cursor that was created while the clocks were ahead skipped all later rounds, and the status was `online`.

**Cause.** The cursor began at a cycle number, and later rounds had lower ones. `overdue` looked only at the past.

**Fix.** The cursor extends to the lowest cycle of any round after the retained one, which also repairs a stored cursor. A cycle three periods ahead is `overdue`.

**Test.** `all_views_agree_on_the_latest_cycle_and_the_late_ones_after_clocks_that_were_ahead`.
