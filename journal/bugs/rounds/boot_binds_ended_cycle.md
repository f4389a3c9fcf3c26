# A fleet that booted at the end of a cycle bound it after its end

Found by a model tester on running agents (`boot_binds_ended_cycle`). 100 devices booted 3 s before a cycle began. The mesh bound the ended cycle 40 s late, and then the next one after its end too. No valve got water, and an allotment would have paid for both.

**Cause.** The proposer kept a plan for a round timeout after its cycle's end, and the council accepted a cycle for two round timeouts after it. The full poll ran into the next window and waited for it, so the next round started late and overran as well.

**Fix.** The council prepares no new proposal for a cycle that has ended. The proposer names a cycle only while half a round time of it is left, and otherwise plans the next cycle's round. If two plans in a row outlast their cycles, the second finishes without binding, so a mesh whose period is too short still decides its inputs. The rule against displacing the current binding round was a special case of this one, and is gone.

**Limit.** A proposal that [enough members](../state/late_commit_charges_state.md) had locked within its cycle must still be committed after an outage, since nobody can tell whether it was decided and acted on.
The margin is at most a quarter of the time after the window. So where a round takes about that whole time, it can be decided within its cycle and reach the valves just after it: with a period of 2 s and rounds of 1.2 s after a window of 1 s, 23 of 60 cycles were bound, and their first answers typically came 0.25 s late.

`known_issue_the_state_counts_a_locked_round_that_reaches_no_valve` shows the first case: the next cycle's heads follow water that no valve could claim.
A later round could take that allocation back only if it knew that no device had got the outcome in time. A device that had got it, claimed and then failed looks the same to all others, and the refund would then exceed the allotment. We built no refund.

**Tests.** `a_fleet_that_boots_at_the_end_of_a_cycle_binds_no_ended_cycle` and `a_plan_that_outlasts_its_cycle_binds_the_next_one_and_then_none`.

**Cost.** A cycle whose proposal is not ready half a round time before its end has no binding round. Its valves would have had at most that time to claim. A mesh whose rounds outlast the period now binds no cycle.
Four tests of the ledger had rested on such rounds, with 0.25 to 2 s after the window. They now have periods in which some of the back-to-back rounds bind, and the same assertions.
