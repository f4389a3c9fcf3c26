# An outcome that arrived cycles late was labeled settled

Found by a model tester on real agents (`stale_outcome_settles`).

**Evidence.** Two devices were cut off from the mesh and from each other, one of them a round earlier. Cycles later only the link between them returned. The one that was behind fetched the other's outcome, went from `round_overdue` to `settled`, and replied 200 with a quota of 20 and inputs that were 74 s old. The mesh had long acknowledged a quota of 5 and a newer input.
A pause did the same without any failed link: the agent read the outcome from its socket when it resumed.

**Cause.** `Labels::poll_overdue` dated a round by the time at which this device had processed its outcome. A neighbor offers its latest outcome at any age.

**Fix.** A round is current until the scheduled round that follows its `inputs_fixed_s` is overdue. The arrival counts only if it is the earlier time, which happens after the clocks have gone back. So the label is a function of the round and the mesh time, and a late recipient agrees with a device that has held the outcome all along.

| option | why not |
| --- | --- |
| Neighbors offer only recent outcomes. | It misses the pause, and a corrupt neighbor can still replay one. |
| An outcome that arrives after the next window has ended is overdue at once, without the round timeout. | A mesh whose period is shorter than its rounds would never settle, and the label would again depend on the arrival. |
| A margin for clock skew, as the tester suggested. | The header names the bound cycle, which covers a time that is rounded down into the window. Beyond that, the round timeout is already the margin. |

**Cost.** After a forward step of the clocks, answers are `round_overdue` until the next round. A device cannot tell that step from a suspension of its processor, during which the monotonic clock stands still.

**Tests.** `an_outcome_that_arrives_cycles_late_is_overdue` and `an_outcome_that_a_paused_agent_reads_cycles_late_is_overdue`. Both fail without the fix.
