# The proposer waited for voters 35 hops away while nearer ones were idle

Found by two developers in traces of `mixed` (1,000 devices, seed 61012, cycles 3 and 4) and of `valley` (4,000 devices, seed 61004, cycle 0). The votes took 11, 35 and 14 s instead of 3.

**Cause.** The proposer asks only 11 of the 16 members, and chose them wrongly in two ways.

- `order_voters` sorted them by planned distance, although failed links had put two of them 35 hops away.
- `sort_detoured_last` then moved a member whose 4 planned hops had become 6 behind one at 33 hops, since the plan had never had that one nearby. This follows from the code and from the members that were asked; the order itself was not logged.

The hedge delay and the relays' waits for votes grow with the route's length, so no spare member was asked for 8 to 10 s.

**Fix.** The voters are sorted by their routes around the known failures, and an absent one counts as 8 hops farther away. Detoured members keep their order among the distant ones.
The first change took the mean vote of seed 61012 from 11.7 to 6.5 s, together with [smaller parts](../../decisions/way-down-bytes.md). The second was not measured.

**Tests.** `a_neighbor_behind_a_failed_link_is_asked_last` and `a_detoured_voter_keeps_its_rank_among_the_distant_ones`. To reproduce it: `make_mixed.py --nodes 1000 --seed 61012 --wisun`, and `nexmoor simulate --seed 61012 --trace-rounds` at commit cc3574b1.
