# A proposer that led two regions never returned to its driver

Found twice by the fault search, which did not end on seeds 196 and 157 of unreleased builds. Both seeds passed on later commits, but only because the timing had moved. The bug came with e6fbdafa, and is in no release.

**Evidence.** Seed 196 hung again on the build that first showed it. Breakpoints showed that the simulated time stood still: `Protocol::advance_state` was never entered anew, and in each of its passes the proposer signed a request and then handled its own `Heartbeat`. Seed 157 showed the same sequence. The `SignBatch` requests in the profile were only deferred items, which every pass tries again.

**Cause.** A proposer answers each notice and each renewal once, with a `Heartbeat` that lets the announced batch close. Notices are stored by region and leader, but `Drafter::answered_notices` was keyed by the leader alone. In a mesh of small regions, one device can lead two. If its two notices had different arrival times, each overwrote the other's entry, so both looked new in every pass.

- A remote leader got two requests for each pass of the proposer.
- If the proposer was that leader itself, each request asked for a further pass at the same instant. The agent never returned to its driver, so no summary or timeout could end the loop.

**Fix.** The answers have the same key as the notices. The requests are then bounded by the notices that arrive. The core's other places that compare an inserted value with the previous one were listed, and the only other map among them, `relayed_versions`, is keyed by the record's own device.

**Test.** `a_leader_of_two_regions_gets_at_most_one_batch_request_for_each_notice` scripts alternating notices of a remote leader, so it fails by an assertion and does not hang. Without the fix, 17 notices drew 21 requests.
With only this fix applied to the build that hung, seed 196 passes in 1.5 s. The search of seeds 700280..700320 also hung on 0e524579, and ends in 13 s with the fix. Seed 157 was not run again on its own build with the fix.

**Wrong guess.** Seed 157 was first blamed on the rounds that returning members start, and ba51cc6b [limited those](../../decisions/metastable-failures.md). That limit has no effect on this loop.

The passes at one instant [are now bounded](K47.md).
