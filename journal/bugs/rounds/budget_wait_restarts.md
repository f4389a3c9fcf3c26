# The airtime budget's wait left no time for the round (partly fixed)

A model found it in the [traces of real agents](late_recoveries.md#traces-of-real-agents), where it was a frequent cause of late recoveries on 12 to 220 devices.

**Cause.** With a spent budget, a round waited up to 15 s from the latest demand. A record that had just missed a round waited for that round, then those 15 s, and then its own round of about 11 s.

**Fix.** The wait counts from the previous round, and a later demand restarts only its first 6 s. That holds while the proposer has used less than a quarter of its duty-cycle budget, so a lasting overload is rationed as before.

**Test.** `a_demand_after_a_pause_does_not_wait_for_the_whole_gap_of_a_spent_budget` took 17.4 s without the fix, and allows 13 s.

**Cost.** An estimated third more rounds while clients wait all the time. It was not measured on large meshes.

**Failed attempts.** Counting from the end of the decision's spread gained nothing on real agents, since the next summary arrives about then. A gap of six times the previous round's measured airtime was always at its upper limit.

**Still open.** Where three predicted rounds exceed the `deadline`, the wait doubles up to two minutes: 60 s in all on 220 agents, without any fault in that episode. A shorter wait could use up the relays' duty cycle, [as it once did](../../decisions/overload.md#the-airtime-budget-of-the-log).
A simulation of that case took 41.5 s. It has met the deadline since commit 61246d0c, and the 220 agents were not run again.
