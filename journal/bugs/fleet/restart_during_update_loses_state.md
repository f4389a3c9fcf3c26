# A restart during a manifest update lost the state

Found by a model that read the code, and confirmed in the simulator: three adjacent devices of 30 restarted after a binding round, and the allocation stayed `state_lost`.

## Cause

A log migration keeps the state only if every table includes the last binding round. So the old log stops binding before the switch, and waits for its tables.

But a device that restarts runs its stored manifest at once, and any device followed two neighbors that had switched. Three restarts thus switched the whole mesh, long before the old log had stopped binding.

## Fix

If the running workflow has state, a device switches early only once all its responsive neighbors have. The restarted devices are absent until the planned switch.

The cost falls on a group of devices that was off during the switch: it waits for the update's delay after its return.

## What is left

If the old log cannot go on without the restarted devices, as after a blackout, the state is still lost. A fix would let a restarted device run the old manifest until the switch, or carry the unsaved round into the new log.

Holding the binding rounds for the whole update was rejected. It skips cycles, and misses an update that begins just after a binding round.

## Tests

`crates/nexmoor-testbed/tests/simulation/fleet/state/aquifer.rs`: `three_devices_that_restart_during_a_manifest_update_do_not_lose_the_state`, and `known_issue_a_blackout_during_a_manifest_update_loses_the_state`.
