# Routes circled a ring to avoid a degraded device

**Fixed.** A model tester found it on real agents. It is a regression of [the fix for restarting leaders](../rounds/restarting_leader_stops_rounds.md).

**Symptom.** The first proposer of a ring of 80 restarted twice. The next round took 43 to 45 s, for 13 s, with five times the traffic.

**Cause.** A degraded relay cost more than any detour, so 2 hops became 78.

**Fix.** It costs 8 hops, as much as the largest penalty for an unanswered route.

**Test.** `no_route_circles_a_ring_to_avoid_a_degraded_device`. Without the fix it takes 30.5 s, for 10.8 s.

**Cost.** Without a short detour, traffic still crosses a device that keeps restarting.
