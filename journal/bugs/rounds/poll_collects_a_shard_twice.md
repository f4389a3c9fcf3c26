# After a blackout, a shard's records were collected twice

Found in the trace of `blackout`, 1,000 devices on Wi-SUN, seed 61001. One collecting leader sent a batch of 1,201 B at 44 s, and another of 1,202 B at 61 s, for which the round waited.

**Cause.** The restarted devices report by themselves. The storing leader's poll crossed the batch with their records, so it listed none of them as held. The collecting leader counted only the records that it had passed on under that same poll, and asked every device again.

**Fix.** A record also answers the cycle's first poll if it was passed on after the window, since the leader's latest outcome, and within half a round timeout.

**Wrong guess.** The first form of that rule changed nothing. The collector derived the window's end from the start of the cycle, which as a monotonic time saturates at the boot. After a restart, the window therefore seemed to end 20 s after the boot. That is corrected too.

**Gain.** Seeds 61001 and 61002 settle 31.9 and 32.8 s after the last boot, against 37.9 and 44.5 s. The later build also had the shorter outcome parts, which account for about 2 s.

**Test.** `a_poll_after_an_outage_asks_no_device_whose_record_is_on_its_way`.
