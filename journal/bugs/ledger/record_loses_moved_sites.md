# `record` lost every cycle after all sites had moved

A model tester suspended the farms of the planned sites. The mesh went on, and `record` stored and printed nothing.

## Cause

The recorder asked only the planned members, and the holders of the last round that it had verified.

## Fix

`/v1/archive` names the site members of the agent's region in its last 8 distinct configurations. A paused fetch restarts when it learns of a holder or of its round. The recorder also keeps the holders under the previous manifest, and reports a delay for any cycle that the agent names.

## Test

`crates/nexmoor-ledger/tests/ledger/holders.rs`: `records_a_mesh_whose_sites_have_all_moved` failed without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

`/v1/archive` has the field `holders`.
