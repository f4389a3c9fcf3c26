# A few adjacent wrong clocks stopped the rounds

**Found by** a model tester, on running agents. Three of 36 devices, the first proposer and two of its neighbors, ran an hour ahead. No round was decided, although stopping the same three cost nothing.

**Cause.** The mesh time was the median of one neighborhood. Devices that share an error outvote the others there, and impose it on right clocks in their midst. The proposer kept a plan for its own cycle,
the council deferred its proposal in silence, and the other proposers adopted that proposal.

**Fix** (`clock.rs`). An echo now also carries the sender's mesh time. A device whose mesh time differs from a neighbor's by three timeouts polls a reference, and follows its median. A committee member polls 16 fixed devices that are spread evenly over the zones.
Any other device polls its collecting site, whose members first poll those. A corrected device disagrees with its other neighbors, so the correction spreads through a cluster.
A council member refuses a proposal for a cycle that is not due or long over by replying with its own time, upon which both sides poll.

Two leads of the same tester were real too. A dead neighbor's clock counted for ever, so it could overrule a step of all others; it now counts only at a device that no neighbor answers.
A pause during a challenge shifted a reading by half the pause (1.7 s in the test); a reading is now an interval, which moves nothing if it holds the device's own time.

**Tests.** `clocks::mesh_time`. Seven of its first eight tests failed before the fix. The eighth, on clocks that are set one after another, guards the new mechanism.

| option | why not |
| --- | --- |
| Iterate the neighborhood's median. | A cluster is a fixed point of it. |
| Take the time from outcomes. | A device knows only that the round fell between its record and its outcome, tens of seconds in a large mesh. |
| Flood a certified time. | A corrupt neighbor can replay it to a device that has restarted. |
| Every device polls the sample. | After a power failure each of the 16 would sign thousands of replies. |

**Failed attempts.** The reference was at first the council, which passed every script. But the council is near the root: on 1,000 simulated devices, 120 wrong clocks around the first proposer moved the time of all.
With the sample, such a council still bound a future cycle in the 5 s before the correction reached it. It now polls before it binds a cycle after a jump or a gap.
`wrong_clocks_around_most_of_the_council_are_still_a_minority` failed without that.

The first version added three bytes to the hello and the echo. That alone failed three tests without any clock fault, which then failed on 5, 12 and 3 of 20 seeds:
`a_missed_outcome_crosses_a_chain_without_a_timeout_at_each_hop`, `a_neighbor_whose_flood_has_stopped_is_readmitted_if_the_round_needs_it` and `the_first_binding_round_after_an_outage_of_the_root_counts_the_latest_input`.
Times now travel in tenths of a second, so an echo has its former size.

**Changed tests.** `a_device_reads_its_neighbors_clocks_again_after_they_jump` and `a_clock_that_is_behind_costs_one_round_and_no_cycle` need a device that keeps a wrong mesh time. They now drop its polls, and assert what they did before.

**Cost.** None while the clocks agree. A poll is one multicast and 5 or 16 signed replies, and polls that correct nothing back off to one in 32 phase timeouts. A cluster keeps its error for a few seconds for each hop of its radius.
On 1,000 simulated devices, 120 or 330 adjacent wrong clocks were all corrected within 70 s, and the busiest device sent 309 or 465 kB in that cycle instead of 107 kB.
Setting all 1,000 clocks one after another within a minute cost it 1,336 kB once, and the mesh followed within 90 s of the last.
If most of the sample's neighborhoods share an error, the whole mesh follows it.
