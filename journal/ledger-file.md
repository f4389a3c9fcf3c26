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

A decision's list of used cycles has three ranges and absorbs the smallest gap, so it cannot prove every skipped cycle. Consecutive round numbers prove more.
With extra rounds in between, a skipped cycle still counts as not recorded. A decision that named the previous binding cycle would make the proof exact.

In the first mesh one round was lost although its allocation had settled: the next round replaced it during the groundwater iteration, and replicas
archive only complete rounds. `verify` reports such a cycle as not recorded.

The second mesh also showed a fault of the recorder. Until its first certificate it asked for the newest cycle only, and each new cycle displaced the
fetch. With 4 s cycles at 150 kbit/s it recorded 0 of 100. It now finishes a pass over the holders first.
