# A restart during the correction of a bad release ran the installed executable

A model tester found it on real agents, with the script `correction_deletes_current_release`. Release 2 [exited at its start](release_exits_at_start.md), so the devices ran release 1 again. One restarted between the decision of release 3 and its switch.
It ran the installed executable, which deleted release 1. An installed executable that cannot read the stored state would have left that device without a channel.

**Cause.** `releases/current` still named release 2, which the decision of release 3 had deleted as superseded.

**Fix.** The store points the link at the running release before it deletes the link's target, and keeps that target if the write fails.

**Rejected.** Keeping release 2 until the switch would make it the previous release of release 3, to which a further failure returns.

**Test.** `a_restart_between_the_decision_of_a_correction_and_its_switch_runs_the_previous_release`.
