# Open: long chains and slow radios miss the 30 s deadline

Found by the project's own benchmark: 58 s on a chain of 301 devices, and 113 s on `wisun_fsk_50`. With 60 ms for each hop, that chain took 78 s without any outage.

**Cause.** A round crosses the mesh several times, and one crossing of that chain is 18 s of delay alone. No fix was attempted.

**Test.** `known_issue_a_long_chain_misses_the_deadline`, expected to fail.

**Control.** The same simulated scenario and seed, with `radio_profile = "unlimited"`: 8.7 s instead of 65.7 s at 4,000 devices on `wisun_fsk_50`. So it is probably airtime. That profile also shortens the timeouts, and no message was traced, so waits may be a part of the difference.
