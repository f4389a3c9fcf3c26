# Partly open: writes of a few seconds stalled the rounds of a small mesh

A model found it while it traced one failure of `a_waiting_command_does_not_overwrite_a_later_acknowledged_quota` on a loaded machine. That failure's output was not available, so this cause is likely and not proven.

## Symptom

The test passed 240 of 240 runs under CPU load. With each agent's `fdatasync` delayed by up to 1 s, 32 of 80 runs failed. In 31 a submission was not acknowledged within 60 s, and in one the connection to the paused agent closed, which was not traced.
On four agents without a radio limit, 6 of 8 placements of that delay left an input unacknowledged after 40 s. With 0.3 s, it took at most 9.2 s.
In the simulator, with a round timeout of 3 s and 4 s for each write, 4 and 9 devices had no fresh round in 300 s. One such disk sufficed if every quorum of four devices needed it.

## Cause

A council member protects a view from other proposers for two local timeouts, and one more for each fourfold of a proposer's views. A vote waits for up to two writes. So each view is interrupted before its votes have left, and the next one likewise.

The second cause is in the proposer. It waits a fixed time for a region's summary, and only one local timeout if the region was unreadable in the previous round. A summary needs two durable votes, so the proposer left the region out.
Each such decision voided the batch that was being signed, and the next round began likewise.

## Fix

A timeout that covers durable votes includes the time that the device's own latest write took, beyond the second that every timeout has to spare: the protection of a view, a proposer's turn, and its waits for a roll call and a summary.
Nothing changes for writes below half a second.

| time of each write, on all disks | fresh round on 4, 9 and 20 simulated devices, before | after |
| --- | --- | --- |
| 2 s | 38, 42, 20 s | 24, 24, 20 s |
| 3 s | 114, 282, 99 s | 36, 36, 39 s |
| 5 s | 205 s, and twice none in 300 s | 85, 75, 65 s |
| 8 s | none | none |

On four real agents with each `fdatasync` delayed by 1 or 1.5 s, 4 of 4 meshes acknowledged their first input within 46 s, and 0 of 4 within 90 s before. With 2 or 3 s, none did either way.

**Cost.** After one slow write, that device waits longer for a failed leader until its next write. The time that counts is at most `deadline`.

## Still open

A proposer with a fast disk does not know of the others' slow ones. That matters only where every quorum needs one.

## Attempts

| attempt | result |
| --- | --- |
| The guess that a kill loses the confirmation of a first boot, after which that member abstains | Wrong: with slow disks only before the kill, 14 of 14 runs passed. |
| A member starts the view's timeout again while its own vote is being written | The traced simulation decided a round in its first view about every 30 s, but no outcome answered the call. That was the second cause. Real agents still failed in 3 of 8 placements, so the change was not kept. |
| Adding the write time to every timeout | It reached the floor of eleven writes at 5 s. It was not kept: the round timeout also bounds the clock error that a signer accepts. |
| A timeout that grows faster with the views | Not tried: after a long stall, it would delay the recovery by more than 30 s. |

## Test

`an_outcome_arrives_while_every_write_exceeds_the_round_timeout` was the expected failure, with 200 s instead of 120 s. `known_issue_no_outcome_arrives_while_a_proposer_with_a_fast_disk_needs_slow_ones` shows the rest.
