# Empty disks in a root cost a cycle's binding heads (fixed)

Found by a model tester on 24 real agents with `jacobi`. Three members of the first root restarted on empty disks in the input window. The binding heads stayed `in_progress` for that cycle.

**Cause.** An empty disk votes from the round after the one that confirms its boot, so the root had no quorum for the binding round's iteration.

**Fix.** It may conclude an iteration of the confirming round too. Its earlier disk was gone before that round was decided, and a site now signs an iteration's aggregate only once it holds the decision. So that disk has signed no conclusion for it.

**Test,** in `resilience/collecting/restarted_leaders.rs`. `root_members_on_empty_disks_conclude_the_iteration_of_the_round_that_confirms_them`: over 100 s without the fix, and 6.6 s with it. The tester's script passes on real agents, also with one empty disk and two dead members.

**Cost.** A signer that lacks the decision fetches it first.

**Still open.** Three disks that fill up unnoticed in the window have the same effect, as has any loss of the root's quorum after the proposal. `the_binding_iteration_outlives_full_disks_in_its_root` is expected to fail. No fix was tried.

**Second reading.** A model found that a confirmed member also signed after its council was abandoned. It no longer does; that condition has no test.
`a_site_signs_the_aggregate_of_an_iteration_only_with_the_decision` fails without the sites' check of the decision.

**Since then,** the council now concludes an iteration, in place of a root ([jacobi-round](../../decisions/jacobi-round.md)).
