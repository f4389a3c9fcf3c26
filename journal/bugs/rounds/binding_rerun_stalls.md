# The binding allocation did not return after a power failure (fixed)

Seen once by a model, in the [127 recoveries](late_recoveries.md) of real agents. All 40 devices lost power for 2.4 s, after later rounds had replaced the binding one. Two seconds after their start, one device stopped receiving frames.
The other 39 settled the latest round in 16 s. Until the cycle's end, their binding mean was settled, the allocation `in_progress` and the heads `waiting_for_upstream`.

**Cause.** After such a failure the leading proposer runs the binding round's stages again. A device that catches up gets only the latest decision, so that proposer may lack the binding one, and no other took a turn for it.
A script with an emptied proposer shows the same three labels. The original run was not traced, so its cause is inferred.

**Fix.** A site member that waits for a round's conclusions asks the first reachable proposer, and sends the decision along if a later round has replaced it.

**Test.** `a_proposer_that_lacks_the_binding_decision_runs_its_stages_after_a_power_failure`. Without the fix, the allocation was still `in_progress` after 130 s.
With it, the latest round settled about 21 s after the restart and the binding one about 10 s later, with the first proposer dead.
On 64 real agents, c43ac2c showed the three labels after 90 s. With the fix, all had their binding heads after 37 s, on busy cores.

**Wrong guesses.** 480 random power failures with crashed or deaf leaders did not show it, nor did a proposer that was merely off: most proposers of a small mesh are site members too.

**Cost.** One decision for each member that is asked.
