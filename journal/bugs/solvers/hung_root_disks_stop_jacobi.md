# Three hung disks in a root kept `jacobi` partial in every cycle

Found by a model tester on 24 running agents, three of whose `fdatasync` calls never returned. The death of the same three cost one cycle.

## Cause

An iteration needs a durable vote of 6 of a root's 8 members. Only a write that returned an error [withdrew a member](../rounds/full_disks_in_site.md), so these kept their seats.

## Fix

A write that is outstanding for the workflow's `deadline`, and at least a round timeout, counts as failed until it ends (`log/disk_monitor.rs`). The member is then replaced like a dead one.

## Test

`an_iteration_settles_after_the_writes_of_three_root_members_hang` in `crates/nexmoor-testbed/tests/simulation/resilience/collecting/disk_faults.rs` failed without the fix. The script passes on running agents.

## Cost

Such a member is `absent`. At a period of 60 s, the script lost the heads of two cycles, against one after a death.
