# A power failure just after the start's signature still needed an epoch

Found by a model tester on real agents (`start_power_cuts.py`), in 2 of 27 power cuts around `nexmoor start`. All devices lost power before any had stored the signed start. The repeated command said that the plan directory had already started a log.

**Cause.** The command sent its recorded list again only if a member reported a listed nonce. The disks had [kept those nonces](restart_during_start_needs_epoch.md), but their new boots reported others.

**Fix.** `start.json` has `is_pending` until a poll shows that a quorum has stored the start. A pending list is sent again unless a member belongs to another log. That is a replay, which admits no other disk.

**Cost.** If the command never finished and the council has lost its disks since, it names the epoch only after its timeout.

**Test.** `a_start_that_no_device_has_stored_before_a_power_failure_is_sent_again`.
