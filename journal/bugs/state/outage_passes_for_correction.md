# An outage passes for the correction of a backward step (open)

Found by a model tester on running agents (`ahead_clocks_with_pause`), as the [stated cost](short_correction_stops_irrigation.md) of an earlier fix.

**Symptom.** All clocks stepped back by two periods of 20 s, and were never set. All agents paused for 15 s as the clocks reached the state's cycle. The next heads were settled, although the state guide says that they stay partial until the operator acts. Without the pause, they stayed partial.

**Cause.** The log sees only the times of its rounds, so a missing round looks like a forward step. Steps are measured between the starts of cycles, so the outage may be up to two periods shorter than the step. The build before that fix behaved the same in this run.

**Effect.** If the earlier clocks were ahead, the state took its steps early by the length of the step, and no operator is asked to check it.

**Test.** `known_issue_an_outage_passes_for_the_correction_of_a_backward_step`.
