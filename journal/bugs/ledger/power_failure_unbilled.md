# After a power failure, a delivered cycle was not billed

Found by a model tester who read the [fix that added receipts](released_after_cycle_end.md), which caused it. All 12 agents were killed after the allocation, during the Jacobi stage, and started again in the next cycle.
`export` gave 0 of 18 m³ and exited with 0; 4e73ac9 billed all 18. The same tester saw two related faults.

| symptom | cause | fix |
| --- | --- | --- |
| With an input window of 8 s, every device was `absent`. | Receipts were only in memory, as in [region_unbilled](region_unbilled.md). | They are in the [archive's log](K-A8.md). |
| With a window of 2 s, the cycle was `not_recorded`. | A holder encoded a round's parts only once it was complete or replaced. After a restart, the cycle thus depended on the holders computing its allocation again before the next round replaced it. Why 4e73ac9 won that race was not traced. | Each finished stage of an incomplete round writes **provisional** parts to the log. |
| If the agents started in a cycle's last seconds, its late round had no receipts, and `verify` exited with 3. | A device denied only if it had run since the input window's end. | It also denies at its first start, and if the round began after its boot. |

A provisional part is served only by a later boot, and only after its cycle. Serving it earlier would let a recorder store an unfinished round that then finishes, and `verify` would report an omitted result for good.
Of two versions of a part, the one with more conclusions stays, so a round that is computed again and replaced at once does not displace what the devices acted on.

## Test

`crates/nexmoor-ledger/tests/ledger/restarts.rs`: `a_power_failure_during_the_iteration_loses_no_delivered_allocation`, `a_round_that_finishes_after_a_restart_replaces_its_provisional_parts` and
`a_start_in_the_last_seconds_of_a_cycle_leaves_no_device_unconfirmed`. The last one also failed when the round had to begin in a later second than the boot, since its time has whole seconds.

## Cost

A holder writes the certificates once more for each stage that finishes before the round does, and its region's table once more.
