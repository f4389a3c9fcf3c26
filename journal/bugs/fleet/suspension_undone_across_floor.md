# One `suspend` undid another across a fleet change

Found by a model tester on running agents. Two commands edited the same decided list at agents that were briefly cut off, one before and one after the switch to a plan that removed a cap. Both exited with 0, and the second list dropped the first one's device.

**Cause.** Two edits of one list normally get the same version, so only one is decided. That plan raised the floor of the versions, so they got 1 and 2⁴³ + 1.

**Fix.** Rounds refuse an undecided list from before a removal or narrowing, and its command fails. At first every succession still took it, which was [a regression](refused_list_returns_with_device.md). A list above the floor is signed only after the succession, so its author has seen every lower one that can be decided.

**Rejected.** Putting the edited version into the low bits of the new one would refuse lists that were signed offline just above the floor. Revoking the lists like the parameter's orders would keep a later epoch from recovering the decided one.

**Limit.** An epoch's floor refuses no list, since a returning device may hold the only copy of an acknowledged one. As for a parameter, a list that is set in the epoch replaces that one.

**Test.** `only_one_of_two_lists_that_edit_the_same_list_is_decided_across_a_narrowing`, which failed before. The tester's script expects the first command to succeed. A corrected copy, which requires that exactly the successful commands take effect, passes on running agents.

**Cost.** A list that has only a 202 at such a switch must be submitted again.

## A regression: the refused list returned

A model tester found on running agents that a device which had stored such a list, and returned during a later switch, put it in force after its 409.

**Cause.** Every succession took an outdated list, not only the one before the first refusal.

**Fix.** A succession with a checkpoint takes none, since the checkpoint holds every acknowledged list. The exception is a checkpoint of the mesh's first manifest or of an earlier release: that log has refused no such list, and its checkpoint may lack one.

**Test.** `a_refused_list_does_not_return_with_a_device_at_a_later_switch`, which failed before.

**Still open.** An epoch that has lost the council has no checkpoint. The manifest does not say which version raised the floor, so a refused list looks like an acknowledged one whose decision is lost, and the epoch takes it
(`known_issue_a_refused_list_returns_with_a_device_in_an_epoch_without_the_council`).

Closed by [compare-and-swap](../../decisions/operator-commands.md): an epoch makes the list unknown, and no command from before it is admissible.
