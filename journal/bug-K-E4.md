# Open: Jacobi misses the 30 s deadline

Found by the project's own benchmark: 59 s at 4,000 devices and 34 s at 250, on `valley`. A stiff aquifer is worse: 40 devices without any outage took 263 s.

**Cause.** Each sweep needs a message between neighbors, and a stiff system needs many sweeps. [Jacobi](jacobi.md) has the accelerations that were tried.

**What changed.** `auto` selects Jacobi only where [a stalled attempt still fits the deadline](bug-short_audit_late.md). That protects the default, and does nothing for `method = "jacobi"`.

**Test.** `known_issue_jacobi_on_a_stiff_aquifer_misses_the_deadline`, expected to fail.

**Control.** The same simulated scenario and seed, with `radio_profile = "unlimited"`: 19.2 s instead of 41.5 s, at 4,000 devices. So it is probably airtime. That profile also shortens the timeouts, and no message was traced, so waits may be a part of the difference.
