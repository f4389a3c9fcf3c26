# A stored input on a replaced disk is lost by a restart (narrowed, open)

**Found by** the audit, and reproduced by a model tester on running agents. A device on an empty or old disk stores an input (202) and restarts before a round confirms the boot. The table's older input wins.

**Cause.** The next boot cannot show that its disk's input is newer than the table's, and an old copy must never replace a 200.

**Fix, for a boot that hears from its site.** It stores the site's hint, which proves that it started after the entry's boot
(`an_input_that_is_stored_on_an_old_disk_survives_a_restart_once_the_site_has_replied`, and its sibling for an empty disk).

**Failed attempt, for a boot in isolation.** An empty disk noted when it was started, and its input won unless it had been submitted earlier. That kept the 202 with right clocks.
But a disk that stored an input under a clock that was ahead, was swapped out and came back replaced an acknowledged input: `no_clock_lets_an_input_on_a_swapped_disk_replace_an_acknowledged_one` settled on 9 instead of 11.
No safety rule for a 200 may rest on a clock, so the rule is gone, with its model tests.

**Why it stays open.** [Two histories](stored-inputs.md#no-rule-without-a-clock-is-always-right) differ in nothing but clock readings. One needs the stored input to win, and the other the acknowledged one.

**Tests.** `known_issue_an_input_that_is_stored_on_an_empty_disk_in_isolation_survives_a_restart`, and in the model checker `known_issue_an_input_on_an_empty_disk_is_refused_after_a_restart_without_a_hint`.
The status shows `input_superseded`, so an application can submit again.
