# Open: colliding frames miss the 30 s deadline

Found by the project's own benchmark: about 90 s at 4,000 devices on `hopping`, and 60 to 70 s at 1,000 on `shared`. On `shared` with `wisun_fsk_50`, 250 devices took 189 s without any outage.

**Cause.** With collisions, the bytes of this design need 38 to 43 s of airtime at 4,000 devices.

**Not done.** Fewer link copies on a busy radio [saved bytes](../../decisions/priorities.md#copies-on-a-busy-radio), but that is tuning, and was left out of the release.

**Test.** `known_issue_colliding_frames_on_a_slow_radio_miss_the_deadline`, expected to fail.

**Control.** The same simulated scenario and seed, with `radio_profile = "unlimited"`: 14.3 s instead of 63.8 s at 4,000 devices on `hopping`, and 10.2 s instead of 58.1 s at 1,000 on `shared`. That profile also shortens the timeouts.

**Wait or airtime?** Airtime. A model traced the first cycle of `valley` with seed 101 on b722bf3. No summary, aggregate or request for a phase is repeated, and one round is proposed. Times are from the end of the input window:

| devices, medium | proposal | first phase | second phase | last device |
| --- | --- | --- | --- | --- |
| 4,000, `hopping` | 26.1 s | 37.6 s | 46.1 s | 78.9 s |
| 1,000, `shared` | 32.8 s | 40.8 s | 45.4 s | 72.8 s |

On `shared`, the last device settles before any fetched outcome is sent. On `hopping`, devices fetch it from 68 s on, and the trace does not show whether their first copy was lost or queued.
