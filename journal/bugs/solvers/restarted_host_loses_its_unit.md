# A restarted host lost its unit, and the iteration ran out of airtime

`gradient_tracking_finds_the_optimum_through_restarts` failed on 5 of 5 radio streams. On the default one, not even the binding round converged, and the busiest device sent 2.7 MB, against 0.8 MB without a fault.

**Cause.** The hub restarted at 5 s, and began its unit at 12.4 s, once a round had confirmed its boot. Its timeout therefore ended about 9 s after those of the others.
The site waits only a stall timeout after the last commit, so the check found the unit silent and moved it. The values of a moved unit are routed, which slowed down every later attempt.

**Fix.** In its first phase, a restarted host of a neighbor iteration commits when the site repeats its request. A site repeats it only once most units have committed, or the phase's timeout has ended.
A first request does not count, since a restarted leader sends that at once. Jacobi is unchanged, since an early commit there would turn the round to the direct method.

**Tests.** That test now passes on 7 of 7 streams. `cola_finds_a_sparse_optimum_through_restarts` had been narrowed to the binding round, and judges the latest round again, which also settles on all 7.

## It returned

Other changes moved the timing, and the test failed again, as did 4 of 13 seeds. The iterates showed three units at other hosts, and half the rate of convergence.

**Cause.** The site had repeated its request half a second *before* the restarted hosts began their units, and only a later repetition counted. The site's wait ended before the next one.

**Fix.** Any repetition in that phase counts. Two of the four seeds now settle, among them the traced one.

**Left.** On 2 of the 13 seeds, the cycle's second round ends at a bound of 1.04e-6, when the airtime for iterations is used up. That is the documented limit, and a change of timing can move the test's seed there.
That round starts badly: a restarted host begins it before it has fetched the binding outcome, and its first iterate, near 0, stays with its neighbors and spoils their warm start.
