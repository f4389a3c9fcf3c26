# Three full disks in a collecting site stopped the mesh

Found by a model tester on the release binary of 4e73ac9. The same three devices could die at no cost.

## Cause

A member whose write failed dropped its vote in silence, and stayed reachable. So its leader kept the roll call for ever, and nothing replaced it.

## Fix

A member whose write fails, or takes over a fifth of `deadline`, tells its sites and the proposers, once in each round and in reply to repeated requests (`log/disk_monitor.rs`). A site without enough other signers refuses to lead, and the status shows `member_disk_failed`.
That is only a preference while fewer than two other sites can sign, since a slow disk still works. A member whose writes fail also answers neither polls nor probes, so it becomes absent and is replaced like a dead one.

`Unable` was no use as the reply: it removes a signer for good, so a disk that was full for a moment would have stalled the batch.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/disk_faults.rs`. They need the simulator's new write delay and the new status field, and were not run without the fix. Both scripts failed before it on running agents, and pass with it.

## Cost

Such a member is listed in `absent` and does not count toward `quorum`. It tests its disk once in a round timeout.
Slow disks are not replaced, and neither are failed ones with `input_replicas = 0`. With a write of 5 s on every disk of 48 devices the binding round took 140 s, and with 8 s it missed its cycle.

Slow disks remain open, and no fix was attempted. A round has five writes that follow each other, so 8 s on every disk is 40 s before any radio time, whichever devices hold the seats. The rest of the delay was not traced.
`known_issue_council_members_with_slow_disks_are_not_replaced` is expected to fail with six slow council members, and passed with five.
