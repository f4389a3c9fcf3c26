# Bills, deliveries and recorders under faults

Model testers had reported, without a trace, that two recorders disagreed, and that 29 cycles were `no_round` and 4 `not_recorded` although devices had binding answers.
A model then ran agents with kills, pauses and cuts, about two in each cycle, on a loaded machine. Each agent had the example valve controller. Two recorders ran throughout, and a third started after the last fault.

| agents, period, cycles with faults | time after the last fault | billed allocations | not delivered | the three ledgers |
| --- | --- | --- | --- | --- |
| 12, 15 s, 30 | 130 s | 283 | 0 | equal |
| 36 with `region_size = 12`, 20 s, 24 | 700 s | 643 | 9 | equal |
| the same, 20 cycles | 100 s | 520 | 1 | differ |
| 36, 12 s, 48 | 200 s | 1,247 | 3 | equal |
| the same, 30 cycles | 60 s | 819 | 11 | equal |
| 20 with `jacobi`, 20 s, 24 | 700 s | 338 | 0 | differ, with 4 to 10 gaps |
| 20 with `jacobi`, 8 s, 60 | 300 s | 832 | 6 | differ, with 1 to 3 gaps |

No cycle was delivered twice, and no allocation was billed that a client had not seen offered.

**Missed deliveries.** The 9 and the 3 followed a restart during the agent's catch-up, whose checkpoint named no round. That was fixed before the two repetitions.
Of the other 18, nine were in one cycle with two power failures. The rest were offers in a cycle's last second, kills at the moment of delivery, or controllers that were down until the cycle's end.

**Recorders that disagree.** Two lasting causes are fixed: [a provisional copy](../bugs/ledger/provisional_copy_recorded.md) and [an absent device's receipt](../bugs/ledger/absent_device_unbilled.md).
The differences in the table look like a backlog of the paced fetches. With rounds that ended 13 s into a 20 s cycle, a recorder stored one old cycle for about five new ones. The runs with `jacobi` were not continued until the ledgers agreed.
Three simulated seasons that differed 200 s after their last cycle agreed after 900 s.

**`not_recorded`.** That backlog and [a lost iteration](../bugs/ledger/concluding_iteration_not_recorded.md) cause it for cycles with water.
A round that was decided and never got its allocation also stays `not_recorded`, since no certificate proves that. No water was offered in any such cycle.

**`no_round`.** It was not reproduced, in these runs or in 230 simulated seasons of 20 or 50 cycles.

## Open: the backlog without faults

On 1fa3ab6, a model started the most remote recorder 10 cycles late, in simulated meshes with `jacobi`, 20% loss and no other fault.

| devices, period | result |
| --- | --- |
| 20, 20 s | It caught up in 37 s. |
| 12, 8 s | It caught up in 23 s. |
| 20, 8 s | It had 29 of 60 cycles at the end, and 20 to 37 of 40 on three other seeds. |
| 20, 8 s, on the `unlimited` radio | It caught up in 23 s. |
| 12, 6 s | It had 26 and 16 of 40 cycles at the end. |

So the backlog grows where the rounds leave little of the period's airtime. Some of the missing cycles had no result. `known_issue_a_recorder_falls_behind_if_rounds_take_most_of_the_period` counts only those with a settled allocation, and lacked 11 a minute after it.
