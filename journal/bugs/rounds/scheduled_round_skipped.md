# A roll call that was decided after the window canceled the binding round

**Found by** a model tester, on running agents. A client asked for `fresh=true` in the input window, and the proposer was paused until the window had ended. The cycle got no binding round, and no status said so.

**Cause.** A proposer took any decided roll call for its attempt at the cycle, also one that was built without a cycle.

**Fix.** Only a roll call without a result counts as the attempt, and whatever would give it a result demands a round. That covers the roll call after a round with missing devices too.

**Wrong guess.** The script already passed before this change, since an earlier one had made a proposer compare the cycle of its own draft. The other proposers still gave up, so the cycle was lost if the first one failed just after the decision.

**Test.** `a_roll_call_that_is_decided_after_the_window_leaves_the_scheduled_round_due` has that case, and failed before.

**Cost.** None.
