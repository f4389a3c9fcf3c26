# An epoch used up the cycles until its planner's time

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** After `plan --new-epoch` on a computer whose clock was a day ahead, no round was binding, and a further epoch did not help.

**Cause.** The succession counted every cycle before the planner's time as used, and each later checkpoint inherited them.

**Fix.** The planner's time is no longer used. The succession already counted the cycles up to its own as used, by the clocks of a quorum of the council, which is all that the epoch needs. For a log that 0.3.0 has blocked, the first epoch after one of that release [resets the used cycles](../fleet/stolen_key_ends_binding_rounds.md).

**Test.** `an_epoch_from_a_planner_whose_clock_is_ahead_uses_no_future_cycle`.

**Cost.** None.
