# A paused valve controller delivered a past cycle's allocation

Found by a model tester with SIGSTOP across a cycle's end.

**Cause.** The reply waited in the socket, and was compared only with the cycle from before the pause.

**Fix.** Directly before it opens the valve, the controller checks that the cycle has not ended, by the agent's last reported time plus `CLOCK_BOOTTIME`, which also runs during a suspension.
Outage water had the same fault without any pause: it was delivered after its cycle had ended, so it could share a cycle with the next binding round. It is now delivered in the last 5 s of its own cycle.

A pause between that check and the driver's call is a few instructions long. Only hardware that takes an expiry time could close it.

**Tests.** `test_a_reply_that_a_pause_has_outdated_is_not_delivered`, `test_outage_water_is_delivered_within_its_own_cycle`.

**Cost.** While outage water is due, a binding round in the cycle's last 5 s is not delivered.
