# A restarted host lost its unit, and the iteration ran out of airtime

`gradient_tracking_finds_the_optimum_through_restarts` failed on 5 of 5 radio streams. On the default one, not even the binding round converged, and the busiest device sent 2.7 MB, against 0.8 MB without a fault.

**Cause.** The hub restarted at 5 s, and began its unit at 12.4 s, once a round had confirmed its boot. Its timeout therefore ended about 9 s after those of the others.
The site waits only a stall timeout after the last commit, so the check found the unit silent and moved it. The values of a moved unit are routed, which slowed down every later attempt.

**Fix.** In its first phase, a restarted host of a neighbor iteration commits when the site repeats its request. A site repeats it only once most units have committed, or the phase's timeout has ended.
A first request does not count, since a restarted leader sends that at once. Jacobi is unchanged, since an early commit there would turn the round to the direct method.

**Tests.** That test now passes on 7 of 7 streams. `cola_finds_a_sparse_optimum_through_restarts` had been narrowed to the binding round, and judges the latest round again, which also settles on all 7.
