# A replay omitted the devices that its epoch retired

A model tester cut every link during the allocation of a binding round, and started an epoch that retired six of 24 devices (`replay_omits_retired_devices.py`). After `--keep-values`, the heads settled at 1,480 times their `error_bound` from the exact ones, and far from those without that round too. With `--lost` in place of the retirement, they were right.

**Cause.** The [replay](../../decisions/state-across-losses.md#replaying-the-unsaved-round) ran under the new manifest, which has no wells, limits or groups of a retired device. A changed stage had the same effect.

**Fix.** The replay runs [under the round's own manifest](../../decisions/state-across-losses.md#the-rounds-own-manifest), and its result passes through the ordinary migration. Site members describe the round if the council is gone.

**Tests.** `a_replay_keeps_the_pumping_of_a_device_that_the_epoch_retires`, `a_replay_runs_the_stages_of_its_own_manifest` and `an_epoch_replays_a_binding_round_whose_whole_council_is_gone`.

**Cost.** A deriving member holds a second manifest and its stages during the replay.
