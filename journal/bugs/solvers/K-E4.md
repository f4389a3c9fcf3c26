# Jacobi misses the 30 s deadline

Found by the project's own benchmark: 59 s at 4,000 devices and 34 s at 250, on `valley`. A stiff aquifer is worse: 40 devices without any outage took 263 s.

**Cause.** Each sweep needs a message between neighbors, and a stiff system needs many sweeps. [Jacobi](../../decisions/jacobi.md) has the accelerations that were tried.

**What changed.** `auto` selects Jacobi only where [a stalled attempt still fits the deadline](../testbed/short_audit_late.md). That protects the default, and does nothing for `method = "jacobi"`.

**Test.** `jacobi_on_a_stiff_aquifer_meets_the_deadline`, expected to fail.

**Control.** The same simulated scenario and seed, with `radio_profile = "unlimited"`: 19.2 s instead of 41.5 s, at 4,000 devices. That profile also shortens the timeouts.

**Wait or airtime?** The sweeps' airtime and latency. A model traced `valley` with 1,000 devices and seed 101 on b722bf3, which takes 32.9 s. The iteration starts 9 s after the window, the devices commit between 18 and 26 s,
and the root concludes after 28 s, in the first attempt. No commit or aggregate is repeated.

**Since then,** the planner now takes shards or zones as units where devices would miss the deadline ([jacobi-round](../../decisions/jacobi-round.md)).
