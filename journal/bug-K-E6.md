# Open: colliding frames miss the 30 s deadline

Found by the project's own benchmark: about 90 s at 4,000 devices on `hopping`, and 60 to 70 s at 1,000 on `shared`. On `shared` with `wisun_fsk_50`, 250 devices took 189 s without any outage.

**Cause.** With collisions, the bytes of this design need 38 to 43 s of airtime at 4,000 devices. No trace has shown how much of the remainder is waiting that a fix could remove.

**Not done.** Fewer link copies on a busy radio [saved bytes](priorities.md#copies-on-a-busy-radio), but that is tuning, and was left out of the release.

**Test.** `known_issue_colliding_frames_on_a_slow_radio_miss_the_deadline`, expected to fail.

**Control.** The same simulated scenario and seed, with `radio_profile = "unlimited"`: 14.3 s instead of 63.8 s at 4,000 devices on `hopping`, and 10.2 s instead of 58.1 s at 1,000 on `shared`. So it is probably airtime. That profile also shortens the timeouts, and no message was traced, so waits may be a part of the difference.
