# Open: burst loss let an `absence_timeout` suspend a reachable device

The [fault search](fault-search.md) found it in seed 4014340, the only one of 20,000 that broke a safety rule. That seed passes on 821a470, whose random streams differ, so it may or may not be a regression.

**How it showed.** Thirteen devices have `input_replicas = 0` and an `absence_timeout` of 10 s. For 47 s all of them have bursts of loss, and the quota changes meanwhile. Eight seconds later, a round settles without the acknowledged input of a device that is reachable.

**Cause.** Not traced. Probably the timeout expired during the bursts, and the suspension came before the device's next record. The default, `"never"`, suspends nobody.

No fix was tried, for lack of time. `known_issue_burst_loss_lets_a_short_absence_timeout_suspend_a_reachable_device` is expected to fail.
