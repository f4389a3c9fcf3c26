
**Closed.** Such a change [must be an epoch](../../decisions/epoch-by-refusal.md) (`a_retired_quorum_that_is_cut_off_and_runs_shares_no_cycle_with_the_remaining_devices`).
