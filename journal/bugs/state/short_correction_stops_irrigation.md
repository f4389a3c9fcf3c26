# The correction of a step of one to two periods stopped irrigation for good

Found by a model tester on running agents (`corrected_clocks_stop_state`). All clocks stepped back by 370 s, and were set right 75 s later. `clock_behind_state` became permanent, and with `curtail` no valve got water until an epoch. A step of 670 s recovered.
Two power failures with a minority of clocks 400 s behind led to the same three rounds (`minority_clock_stops_state`).

**Cause.** The rounds had the cycles S-2, S-1 and S, as under clocks that are never set. Only a skipped cycle counted as a forward step. [The earlier fix](exact_correction_stops_irrigation.md) had named this limit, but its test has a period of 60 s, in which the tolerance of a round's time hides the step.

**Fix.** More than a period and a window between the times of two consecutive rounds also counts as a forward step. Running clocks have a round in each period. A step back over two boundaries starts after the state's binding round, so it is longer than a period and a window, and so is the interval around its correction.

| option | result |
| --- | --- |
| Give every advance the margin of one period. | Clocks that return from one to two periods ahead, and are never set, would settle on heads with time that never passed. |
| Keep the whole step in seconds. | It changes the stored format, and still needs a margin for each partial correction, whose length is known only to a period. |
| Use the root's monotonic clock. | Endorsers must compute the same header, and a power failure loses that clock. |
| **Compare the times of consecutive headers.** | No format changes. |

**Test.** `a_correction_across_one_cycle_boundary_undoes_a_step_across_two`, which also checks that the uncorrected step stays permanent.

**Cost.** An outage has always passed for a correction. After a step of one to two periods, a round that is later than a window now does so too.
