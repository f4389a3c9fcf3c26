# The first start

**Problem.** Release 7fad743 could not tell a new disk from a wiped one. With 9 of 10 devices wiped, they started the rounds anew in 5 of 13 runs, and settled without the acknowledged inputs.

| option | why not |
| --- | --- |
| Ask the neighbors whether a round has run. | It rests on a timeout: the one intact device may be slow or cut off. |
| Mark the device directory once the agent has run. | It may be read-only, and the meshes of earlier releases have no mark. |
| Require `nexmoor init` on every device. | It adds a step to every deployment, which ends up in the script that also reinstalls lost devices. |
| Delete a token, and then write the state. | A crash between the two turns a new disk into a lost one, and a power failure during commissioning can do that to a whole council. |

**Chosen.** `plan` writes a token with each new key. The first write stores the state, deletes the token durably, and only then reports success. No vote precedes that report, so a token proves that
the device has not voted, and every crash leaves the token or the state. A token that the agent cannot delete does not count.

**Cost.** A never-started plan of an earlier release looks exactly like a mesh whose disks were all wiped, so it needs `nexmoor init` or a new epoch. A copy of a token that is
installed again is a rolled-back disk: 9 of 10 devices that were reinstalled from the plan founded a second log in 8 of 8 runs. Their disks equal those of a first start, so no agent can
tell, and there are two defenses. A neighbor with a decision sends it when a marked device connects, which is a race. And the operator's commands delete the plan's tokens once a round has acknowledged
an order, which leaves only backups and meshes that never get an order. Tokens that expire would make a slow rollout need a new epoch, and founding by the whole council would let one dead device stop a new mesh.

## A council without a spare

One search seed in 50,000 decided a round twice: of two devices, one had an empty disk and the other an old copy. No disk remembered the later rounds, so that state
equals one in which a single disk was emptied and nothing else happened. Either the mesh recovers from both, or from neither. We kept the recovery, since an emptied disk is
the common fault. The planner had reported that such a council tolerates one rolled-back disk, so the seed was inside the stated assumptions. It now reports none.
The search still rolls back one disk of two, as long as the other is intact.
