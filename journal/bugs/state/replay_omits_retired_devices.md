# A replay omits the devices that its epoch retires (open)

A model tester cut every link during the allocation of a binding round, and started an epoch that retired six of 24 devices (`replay_omits_retired_devices.py`). After `--keep-values`, the heads settled at 1,480 times their `error_bound` from the exact ones, and far from those without that round too. With `--lost` in place of the retirement, they were right.

**Cause.** The [replay](../../decisions/state-across-losses.md#replaying-the-unsaved-round) runs under the new manifest, which has no wells, limits or groups of a retired device. It shares the quota among the others.

**Why it is open.** An exact replay needs the earlier manifest, which a deriving member may lack. The tables' keys do show a retired device, so the migration could lose the state instead. That stops the allocation until the operator sets the state from a ledger, which lacks the same round.

**Remedy.** Declare the devices lost in the epoch, and retire them in the next plan.

**Test.** `fleet::state::unfinished_rounds::known_issue_a_replay_omits_the_pumping_of_a_device_that_the_epoch_retires`.
