# Open: council members that restart during the start never vote

Found by a developer in the simulator, on 250 devices under mixed faults (seed 7309). Six council members lost power just as the start spread, and no round was ever decided.

**Cause.** The start lists the nonce that each member has reported, and a nonce lives only for one boot. Those members had answered the poll, so they are not [late](../../decisions/late-members.md), and their next boot is not listed.

| option | why not |
| --- | --- |
| Store the nonce. | An image from before the start would be admitted again. [The model check](../../decisions/first-start.md) finds two decisions then. |
| Treat every member as late. | A lock needs enough signers that are not late, and none would remain. |
| Let a second `nexmoor start` list the new boots. | It cannot tell them from members that have voted and lost their disks. |

None of these was built. The window is the few seconds in which the start spreads, while the operator watches, and the mesh has decided nothing that an epoch could lose.

**Test.** `known_issue_members_that_restart_during_the_start_never_vote`.
