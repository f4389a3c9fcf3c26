# A stored input on a replaced disk is lost by a restart

**Found by** the audit, and reproduced by a model tester on running agents. A device on an empty or old disk stores an input (202) and restarts before a round confirms the boot. The table's older input wins.

**Cause.** The next boot cannot show that its disk's input is newer than the table's, and an old copy must never replace a 200.

**Fix, for a boot that hears from its site.** It stores the site's hint, which proves that it started after the entry's boot
(`an_input_that_is_stored_on_an_old_disk_survives_a_restart_once_the_site_has_replied`, and its sibling for an empty disk).

**Failed attempt, for a boot in isolation.** An empty disk noted when it was started, and its input won unless it had been submitted earlier. That kept the 202 with right clocks.
But a disk that stored an input under a clock that was ahead, was swapped out and came back replaced an acknowledged input: `no_clock_lets_an_input_on_a_swapped_disk_replace_an_acknowledged_one` settled on 9 instead of 11.
No safety rule for a 200 may rest on a clock, so the rule is gone, with its model tests.

**No rule can order the two inputs.** [Two histories](../../decisions/stored-inputs.md#no-rule-without-a-clock-is-always-right) differ in nothing but clock readings. One needs the stored input to win, and the other the acknowledged one.

**Fix, for an empty or damaged disk.** Such a disk recognizes itself, so its agent gives no 202 until a round has confirmed a boot. It stores the input and replies 503 `disk_unconfirmed`, or 200 if the client waits for the round.
A hint would not suffice, since a corrupt or lagging member can give a wrong one. The test is `an_empty_or_damaged_disk_gives_a_202_only_once_a_restart_keeps_the_input`.
On seven running agents, the input got a 202 and was lost before the fix. After it, the client got a 503, and its repetition counted.

**Cost.** A client that does not wait gets a 503 for the first round after a disk loss, or for as long as the device is cut off. The audit allows that reply only between a disk loss and the first status that has caught up.

**Why an old copy stays open.** It equals an intact disk after a plain restart, which must give a 202 while it is cut off. The test is `known_issue_an_input_that_is_stored_on_an_old_disk_in_isolation_survives_a_restart`.
The status shows `input_superseded`, so an application can submit again.

**Closed.** The device now keeps both inputs and reports `input_conflict` (`an_input_that_is_stored_on_an_old_disk_in_isolation_survives_a_restart`). See [No input is dropped or guessed in silence](../../decisions/input-losses.md).
