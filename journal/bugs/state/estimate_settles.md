# An estimated state settled, and an older backup was discarded

Found by reading the replay. If a region died before its backup had the last binding round's inputs, the epoch replayed that round with older ones. If no council member survived, it skipped the round. After `--keep-values`, heads and balances were settled, and `error_bound` omitted the error.
If the backup lacked two rounds, the state of every region was lost instead, and had to be typed in.

**Cause.** A state was either exact or lost, so each case in between was forced into one of the two.

**Fix.** Such a state is stored as an [estimate](../../decisions/state-across-losses.md#where-no-disk-has-the-truth). No round binds on it, and the answers name its date and both remedies. `--accept-loss exact_state` continues from it without any typing.
On running agents, my first version gave that reason only to the first stage, and `waiting_for_upstream` to the allocation. Every stage now has it.

**Tests.** `the_state_of_a_region_that_fails_before_its_backup_continues_once_the_operator_accepts_the_estimate`, `new_sites_that_cannot_replay_a_binding_round_store_an_estimate` and `a_backup_that_lacks_two_binding_rounds_yields_an_estimate_that_outlasts_a_plan_without_consent`.

**Cost.** After such an epoch, irrigation waits for one more plan, unless the epoch's own plan has that option.
