# An epoch that was handed to a second agent before its switch never started

Found by a model tester on running agents. The first agent lost its disk before the switch. `update-manifest` at another one exited with 0, and no round followed.

## Cause

An agent that had heard of the manifest from a neighbor did not record the client's call, so nobody invited the empty disks.

## Fix

It was gone when the finding was tried again on running agents: `Agent::accept_manifest` now skips that record only for a manifest that has just arrived from the neighbors (`has_received_manifest`), not for every one that was offered.

## Test

`an_epoch_starts_at_a_second_agent_that_gets_it_before_the_switch` in `crates/nexmoor-testbed/tests/simulation/fleet/epochs.rs`. It was written after the fix, and has not been run without it.

## Cost

None.
