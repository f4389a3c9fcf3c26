# A switch before the save lost every balance and head

A model tester's operator histories and a reading of the code found five triggers: an epoch or a rotation of the operator key during an outage, a council that loses its quorum during the allocation, a forged `StateSaved`, and a region whose sites fail before they save or before its backup arrives. Each ended in `state_lost`, mostly with every disk intact.

**Cause.** A log migration took only states that some site had computed. It refused the previous state, rightly, since valves may have opened. A backup member also deleted its table at each decision, before it had fetched the next.

**Fix.** The log migration replays the last binding round from the previous state and the round's tables, and waits for `--keep-values`. A backup stays until its successor arrives. [The decision](../../decisions/state-across-losses.md#replaying-the-unsaved-round) has the options.

**Cost.** Each deriving member fetches every region's table and computes the allocation once. Council members store 9 more bytes for each parameter of a workflow with state.

**Tests.** In `fleet::state::recovery`, against the central solver: `an_epoch_replays_the_last_binding_round_if_no_site_knows_its_allocation`, `a_rotation_keeps_the_state_of_a_round_that_a_partition_interrupts`, `a_forged_report_of_the_save_loses_no_state`, `an_epoch_replays_the_round_of_a_region_whose_sites_fail_before_they_save` and `an_epoch_continues_the_state_of_a_region_that_fails_before_its_backup`.
