# A ledger that an office copies, moves and opens

With SQLite's write-ahead log, an open query kept new cycles out of the main file, so a copy had 2 of 7. The recorder held its connection, so it went on
writing to a deleted file, and it exited after 30 s of another program's lock.

| option | verdict |
| --- | --- |
| Write-ahead log, with a checkpoint after each cycle | The former design. No checkpoint can pass an open reader. |
| Rollback journal, and retry until the lock ends | A query that is left open overnight outlasts the replicas' 90 minutes. |
| Write every cycle to a private ledger, and copy it from there | Twice the writes, and a second permanent file. |
| Rollback journal, a new connection for each poll, and one small ledger for each cycle that must wait (chosen) | Deletion, a move and a restore are one case: the file lacks recent cycles. A waiting cycle needs no new format. |

A waiting writer blocks new readers, so it waits 0.5 s and retries after 5 s.

## Cycles that were absent while `verify` reported no gap

`verify` left out the gaps that the certificates prove to have had no binding round, and `record` and `export` never mentioned a gap.
A round is binding only if its inputs are collected between the end of the input window and the end of the cycle. With 2 s cycles that leaves 1 s. A
collection that overruns ends as an extra round, which can make the next cycle overrun too.

| 2 s cycles, 1 s input window | cycles with a binding round |
| --- | --- |
| 9 real agents, no loss | all of 475 |
| 9 real agents, 20% loss, 1,200 kbit/s, with all processes stopped for 1.6 s near the end | 302 of 304; the former `verify` printed "gaps: 0" |
| 12 real agents, 20% loss, 150 kbit/s | 12 of the first 45 |
| 12 simulated agents, 20% loss, 1,200 kbit/s, while readings arrive | 0 of 60, with 53 extra rounds |

These figures are of the replicated registers. Under the log, the last mesh binds 59 of 60 cycles and runs no extra round. With a period of 1.25 s it first decided no round at all:
a roll call closed 0.5 s after the window, and the next cycle postponed it. The margin is now at most an eighth of the rest of the cycle, and the scheduled round lets the previous
binding round finish its phases. Then 55 of 90 cycles settle.

Runs of 28 minutes with 2 s cycles on real agents, on a loaded machine. No device saw a binding round in a cycle that is `no_round`.

| mesh | cycles | recorded | `no_round` |
| --- | --- | --- | --- |
| 9 or 40 agents, no loss | 845 | 845 | 0 |
| 12 agents, 20% loss, 1,200 kbit/s, where a round takes 1.5 s | 844 | 825 | 19 |

A decision's list of used cycles has three ranges and absorbs the smallest gap, so it cannot prove every skipped cycle. Each header therefore names the previous binding cycle.
That costs no byte, since the field used to repeat a binding round's own cycle.

## A round that is replaced during an iteration

Devices may have acted on its allocation, but only complete rounds were archived.

| option | verdict |
| --- | --- |
| Finish the old round beside the new one | Both would be late. |
| Have the root certify that the round ended early | Another phase before every scheduled round that follows a late one. |
| Archive the conclusions so far, and accept any prefix | One holder could hide the allocation. |
| Accept a prefix only with the allocation, and only after every holder was asked (chosen) | The water is always certified. A later stage's result can be omitted, which `verify` shows. |

The second mesh also showed a fault of the recorder. Until its first certificate it asked for the newest cycle only, and each new cycle displaced the
fetch. With 4 s cycles at 150 kbit/s it recorded 0 of 100. It now finishes a pass over the holders first.
