# Open: writes of a few seconds stall the rounds of a small mesh

A model found it while it traced one failure of `a_waiting_command_does_not_overwrite_a_later_acknowledged_quota` on a loaded machine. That failure's output was not available, so this cause is likely and not proven.

## Symptom

The test passed 240 of 240 runs under CPU load. With each agent's `fdatasync` delayed by up to 1 s, 32 of 80 runs failed. In 31 a submission was not acknowledged within 60 s, and in one the connection to the paused agent closed, which was not traced.
On four agents without a radio limit, 6 of 8 placements of that delay left an input unacknowledged after 40 s. With 0.3 s, it took at most 9.2 s.
In the simulator, with a round timeout of 3 s and 4 s for each write, 4 and 9 devices had no fresh round in 300 s. One such disk sufficed if every quorum of four devices needed it.

## Cause

A council member protects a view from other proposers for two local timeouts, and one more for each fourfold of a proposer's views. A vote waits for up to two writes. So each view is interrupted before its votes have left, and the next one likewise.

## Attempts

| attempt | result |
| --- | --- |
| The guess that a kill loses the confirmation of a first boot, after which that member abstains | Wrong: with slow disks only before the kill, 14 of 14 runs passed. |
| A member starts the view's timeout again while its own vote is being written | The traced simulation decided a round in its first view about every 30 s, but no outcome answered the call. That second cause was not traced. Real agents still failed in 3 of 8 placements, so the change was not kept. |
| A timeout that grows faster with the views | Not tried: after a long stall, it would delay the recovery by more than 30 s. |

## Test

`known_issue_no_outcome_arrives_while_every_write_exceeds_the_round_timeout`.
