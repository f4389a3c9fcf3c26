# An ordinary plan started the epoch of a plan that was never submitted

Found by a model tester on running agents. It was handed to the minority of a partition, whose missing devices were then suspended. Both sides bound one cycle, with 6.75 m³ of a quota of 6.

## Cause

A plan inherits the epoch and the lost devices, so that a superseded epoch still starts. Only `plan --new-epoch` told the operator to stop the other devices.

## Fix

An agent refuses a client's manifest that inherits an epoch which it has neither run nor stored, with `inherited_epoch` and that instruction. `--start-epoch` confirms it.

## Test

`a_plan_starts_the_epoch_of_an_unsubmitted_one_only_on_request` in `crates/nexmoor/tests/agent/lineage.rs`.

## Cost

A device that missed an epoch needs the flag too, if a later manifest is handed to it directly. A manifest that is copied into a device directory is not checked.
