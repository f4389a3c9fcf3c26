# The fault search

## Problem

The named scenarios put a few faults on a large mesh, where spare members and routes hide most defects. The search does the
opposite: small meshes, small regions, and up to 12 groups of faults and calls whose times cluster inside rounds and on one device.
A greedy minimizer reduces most failures to one to three faults. Any change to the protocol shifts the timing of every seed, so
the findings are kept as scripts (`resilience/findings.rs`), not as seeds.

| choice | gain |
| --- | --- |
| 85% of the meshes have at most 14 devices | 0.6 s of CPU time a seed; one of 40 devices and 12 regions takes up to 30 s |
| regions down to one cell | covers several regions at a tenth of the cost, and saturates the radio |
| recovery is required on every *stored* input | the history has an input only once it has a reply, so a mesh without any link passed before |
| a wiped member counts again once it is confirmed | the earlier rule never counted it again |

After the last fix, 2,766 new seeds from 40,000 had no safety failure and 10 late or unsettled runs. Three of those were faults of the schedule, which
resumed a device while all were off. In 7,140 earlier seeds there were 60: 22 of 5,770 with one or two regions, and 38 of 1,370 with more.
A fifth of the seeds leave no quorum, and are checked for safety only.

## Safety findings

| found by | cause | fix |
| --- | --- | --- |
| `huge_round`, repaired | A record that corrupt firmware had signed under a high stamp waited 90 s in a stand-in's pool, and then put back the input before an acknowledged one. | Within one boot, an input's sequence never falls. |
| block Jacobi, no corrupt device | A site member hosted round r while its own outcome was from r - 2. A late iterate of r - 1 evicted the used one, so a version could be used again. | The inbox follows the round that is hosted. |
| `huge_round` | The same eviction, by an iterate of a far round. | The current round has a slot of its own. |

## Liveness findings

The first 700 seeds had 25 failures.

| symptom | cause | fix |
| --- | --- | --- |
| A wiped member never caught up. | It got the decision abridged, and could not verify the proposal that restores it. | A lagging device gets whole items. |
| A restarted device waited minutes. | The round that confirms its boot waited for an iteration, which waited for that boot. | An urgent round keeps the running basis. Only a binding iteration holds back a new one. |
| An iteration never ended. | A needed signer had restarted, and had lost its commits or its right to sign. | Three timeouts of a conclusion or a release start a new round. |
| The first round after a partition had every device missing. | Each side had gathered, and its deadline had long passed. | A side without the council's quorum only probes. A proposer's deadlines run from when it began to lead. |
| Proposers interrupted each other for 30 s. | A turn lasted one round timeout, and a saturated round takes longer. | Turns double, and a rival's first requests count as progress. |
| | A refused request counted as a view, and a deferred one opened its view after its author had yielded. | A refusal is immediate. Only a repetition is deferred. |
| No round for 25 to 240 s after the faults. | The stalled round had spent the airtime budget. | The budget's wait ends soon after the last demand. |
| A region stayed absent. | Its corrupt leader confirmed the roll call and closed no batch. | Another member polls a carried region. |
| Cycles settled 47 s late. | A corrupt device was the first proposer and the collecting leader. Its rival asked it for the roll call, and the summaries went to it. | A rival asks the next member, and asks for the summaries: 12 to 30 s. |
| One device stayed unconfirmed or missing. | It missed its outcome and then signed again, or it answered a poll to a stand-in. | A record that only repeats its entry fetches the outcome. A poll is answered to its author. |
| An outcome stayed incomplete. | Serving a partial outcome ended the wait for the rest, or firmware dropped the rest and its announcement. | Both the member and the device keep fetching. |
| A repaired relay cut the mesh for a period. | Nothing tested it again after a violation. | A violation starts the tests. |
| 14 devices on `wisun_fsk_50` never settled. | Members fetched records that were still in the leader's queue, and 13 proposers probed the first. | A long queue serves no records, and only the second proposer probes early. |

## What failed

| attempt | result |
| --- | --- |
| Views whose protection grows with all views of the round | After an outage each view blocked the next for 13 s and more. Protection of one timeout brought the duels back. |
| Timeouts that grow with the regions that a device serves | 6 failures against 8 in 300 seeds with three or more regions, and more slow runs. |
| No airtime budget at all | 34 failures against 36 in 124 slow or failing seeds, so the budget is no longer the cause. |
| Readmitting a flooding neighbor one round timeout after its flood | The busiest device sent 594 kB a cycle under `item_flood`, above the test's limit. |

## Still failing

- Most failures have three or more regions of a few devices each. One round then saturates the root's radio for 10 s, and a recovery takes two or three.
- A neighbor that has flooded stays cut off until the cycle ends, which stops a mesh that needs it for a quorum.
- Jacobi may not converge beside `huge_version` or `oscillating_host`, and can exceed 150 s on a slow radio.
