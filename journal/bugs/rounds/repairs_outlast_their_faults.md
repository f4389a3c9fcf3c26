# A mesh bound no cycle for 20 minutes after its faults had ended

A model tester found this with the scenario `mixed` (1,000 devices on Wi-SUN, seeds 11413 and 11415), in the simulator and on real processes.

**Cause.** The repairs of a late round were sent for each device, across the mesh, and grew with the lateness: repeated records and their shard batches, replies to fetches, link reports and repeated polls. They saturated the relays that the next round needed.

**Fix.** Each of those sources has a limit. [The decision](../../decisions/repair-traffic.md) has the loops, the rules and the measurements.

**Tests.** The three tests of `resilience::metastability::repair_traffic`, `a_holder_of_one_report_gets_no_further_evidence_and_no_version_that_only_adds_a_failed_link` and `a_receipt_counts_and_no_stand_in_is_asked_until_the_scheduled_round_has_an_outcome`. The backoff of polls and of unreachable calls, the two rules of the scheduler, the budget for signed records and the rule for signers have no test of their own.

**Cost.** After four batches since a poll, a restart or a waiting client in that shard can wait a quarter of a round timeout, which is 15 s among 1,000 devices on Wi-SUN. If all batches of a shard are lost, only 16 of its devices reach the storing site at once. A site serves four cells of fetchers at a time. A held report takes 16 more bytes of memory.

**Still open.** The first cycle after such faults can be late, and a cycle can still be lost while they last.
