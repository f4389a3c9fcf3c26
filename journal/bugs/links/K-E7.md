# Open: long chains and slow radios miss the 30 s deadline

Found by the project's own benchmark: 58 s on a chain of 301 devices, and 113 s on `wisun_fsk_50`. With 60 ms for each hop, that chain took 78 s without any outage.

**Cause.** A round crosses the mesh several times, and one crossing of that chain is 18 s of delay alone. No fix was attempted.

**Test.** `known_issue_a_long_chain_misses_the_deadline`, expected to fail.

**Control.** The same simulated scenario and seed, with `radio_profile = "unlimited"`: 8.7 s instead of 65.7 s at 4,000 devices on `wisun_fsk_50`. That profile also shortens the timeouts.

**Wait or airtime?** Airtime and latency. A model traced two first cycles on b722bf3. Times are from the end of the input window:

| scenario | proposal | first phase | second phase | last device |
| --- | --- | --- | --- | --- |
| `valley`, 4,000 devices, `wisun_fsk_50`, seed 101 | 25.5 s | 41.3 s | 48.9 s | 82.5 s |
| `calm`, a chain of 301 at 60 ms a hop, seed 1 | 27.8 s | 29.2 s | 30.4 s | 55.2 s |

Neither repeats a summary or an aggregate. The chain repeats no record either, and one frame needs 28.6 s to flood it. On the slow radio, timeouts add six repeated requests for a phase or a release, and 46 fetches, as in [K-E1](../rounds/K-E1.md).
