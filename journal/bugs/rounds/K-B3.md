# Two emptied disks of two decided a round again

**Found by** a model's review of the protocol, in the model checker. It stayed open on the argument that no outcome of the first decision could exist.

**Cause.** In a council without a spare, an empty disk voted as soon as it held a decision, since the other member remembers for it. Nothing checked that the other disk was not empty too.

**Fix.** Such a member says in its hello whether its disk is complete, and an empty one votes only beside one that is. If that one is emptied later, it finds the first still incomplete, and abstains.

**Tests.** `two_empty_disks_of_two_decide_no_round` decided three further rounds before the fix. The model is `two_rounds_have_one_decision_each_if_both_of_two_disks_are_emptied`, and it finds two decisions without the rule.

**Cost.** A mesh of two that loses its second disk before a round has confirmed the first needs a new epoch. As a side effect, the neighbor now sends its decision with the echo, so one emptied disk of two settles within 5 s,
and `a_needed_member_with_an_empty_disk_settles_within_five_seconds` is no longer expected to fail.
