# Open: an epoch charges a round that was locked and never decided

A model tester rotated the operator key of a healthy mesh 1.3 s after the window (`random_operations.py`, seed 412). No valve got water in that cycle, and the ledger said `no_result`, but the allotments paid 18 m³. It missed that moment in 38 further attempts.
A sweep of that moment shows it in the simulator.

**Cause.** The council stops voting when the epoch's header arrives. The log migration must take over any lock, which may have been decided (M1), and then replays that round for the state.

| option | why not |
| --- | --- |
| Skip the replay if no reporter knows the decision. | A site hands out shares before it has stored the decision, so a restart hides them. Water that was delivered would be charged to nobody. See [the late commit](late_commit_charges_state.md). |
| Drop a lock that too few reporters hold for a quorum. | Sound if enough intact disks report, but it changes the rule on which the migration's safety rests, and its model. It also leaves the case in which a quorum has locked. Not built. |

The error is one cycle's water, counted as if it had been allocated and not claimed. To avoid it, submit an epoch or a rotation after the cycle's binding answers.

**Test.** `known_issue_an_epoch_counts_a_locked_round_that_has_reached_no_valve`.
