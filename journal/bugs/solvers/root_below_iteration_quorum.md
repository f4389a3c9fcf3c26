# A root with five live members lost the binding heads of an iteration

Found by a model tester. Three followers of the first root of 30 idle devices died in the cycle before a `jacobi` round. No device had the binding heads after 120 s.

**Cause.** Four of a root's eight members endorse a proposal, but six conclude an iteration. The basis always named the endorsing root for that.

**Fix.** The basis names the other root if only that one has a quorum of members that the round lists as present. Every endorser computes that choice, and a basis still names exactly one root.

**Test.** `the_other_root_concludes_an_iteration_if_the_endorsing_one_lacks_its_quorum` fails without the fix. In one run of the tester's script on agent processes, all 27 devices had the binding heads after 19 s.

**Cost.** The other root's members fetch the computation first. In this case, 821a470 builds another proposal, so a root that mixes both builds may endorse none and leave the round to the other root's proposer. That mix was not run.

## Still open

If the members die after they have answered the roll call, the decided basis names their root, and no other may conclude its iteration. That cycle has no binding heads (`the_binding_iteration_outlives_the_quorum_of_its_root`).
The latest heads were still partial after 100 s in both of the tester's runs (`a_root_that_loses_its_quorum_does_not_hold_back_the_latest_heads`). That was not traced. By the code, a new basis waits until the binding iteration has stalled, and only a roll call lists the dead members as absent. No fix was tried.

**Since then,** the council now concludes an iteration, in place of a root ([jacobi-round](../../decisions/jacobi-round.md)).
