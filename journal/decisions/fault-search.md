# The fault search

## Problem

The named scenarios put a few faults on a large mesh, where spare members and routes hide most defects. The search does the
opposite: small meshes, small regions, and up to 12 groups of faults and calls whose times cluster inside rounds and on one device.
A greedy minimizer reduces most failures to one to three faults. Any change to the protocol shifts the timing of every seed, so
the findings are kept as scripts (`resilience/findings.rs` and `recovery.rs`), not as seeds.

| choice | gain |
| --- | --- |
| 85% of the meshes have at most 14 devices | 0.6 s of CPU time a seed; one of 40 devices and 12 regions takes up to 30 s |
| regions down to one cell | covers several regions at a tenth of the cost, and saturates the radio |
| recovery is required on every *stored* input | the history has an input only once it has a reply, so a mesh without any link passed before |
| a wiped member counts again once it is confirmed | the earlier rule never counted it again |

The latest 10,000 new seeds, from 3,040,000, had no safety failure and 30 late or unsettled runs. The target is 10.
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

Before the following fixes, 10,000 seeds had 66 late or unsettled runs. Half of them had three or more regions, which the search gets by setting `region_size` to 16 or less.

| symptom | cause | fix |
| --- | --- | --- |
| 16 devices on `wisun_fsk_50` took 180 s. | Every member fetched a batch that was still queued, and each got its own copy. | A backlogged device answers once in a timeout, in one multicast: 17 transmissions, not 131. |
| Tiny regions saturated the radio. | Each region's leader sent every conclusion to the whole mesh, its only site. | Only to the signers: 97 transmissions, not 180. |
| Block Jacobi failed check after check. | A restarted host cannot iterate until a round confirms it, which waits for the binding iteration. | Two silent hosts or four failed checks turn the round to `direct`. |
| | A host in another site never heard of the phase, or heard after the others had timed out. | The request for its commit makes it fetch the phase, and hosts wait half a timeout longer. |
| 32 s after a power failure. | Restarted signers ignored an iteration's requests, which took three timeouts to notice. | They refuse: 20 s. |
| A quorum lacked a repaired flooder. | It stayed cut off until the cycle ended. | A device whose rounds are stalled readmits it once its budget has refilled. |
| A run on an unlimited radio took minutes. | Floods had no limit there, and each reply caused more. | The limit applies, eight times larger. |
| An outcome moved one hop in 6.5 s, or never. | Each device waited for a copy on its way. A collecting site that another had replaced knew of no decision. An announcement ended with the cycle. | A fetched outcome is announced as such. The site asks a proposer. An announcement lasts a period. |
| A restart waited for the next cycle. | The limit on roll calls under a short period also dropped its demand. | A restart counts as an input. |
| No round after clocks were corrected. | Neighbors kept their old reading until the next cycle. Proposers took over a proposal for a wrong cycle. | A jump has them read again, and such a proposal counts as none. |

The search also expected the neighbors of a device to settle after its repair although it had been dead since before that. It now treats such a device as still corrupt.

## What failed

| attempt | result |
| --- | --- |
| Views whose protection grows with all views of the round | After an outage each view blocked the next for 13 s and more. Protection of one timeout brought the duels back. |
| Timeouts that grow with the regions that a device serves | 6 failures against 8 in 300 seeds with three or more regions, and more slow runs. |
| No airtime budget at all | 34 failures against 36 in 124 slow or failing seeds, so the budget is no longer the cause. |
| Readmitting a flooding neighbor one round timeout after its flood | The busiest device sent 594 kB a cycle under `item_flood`, above the test's limit. |
| Pacing the replies to all fetches, or never fetching on a repeated request | No gain on 17 failing seeds with slow radios. |
| Phase timeouts that allow 0.5 to 1.2 kB for each of up to 16 signers | 6 or 7 of those 17 failed, against 9. That is within the noise, and slows every failover. |
| A least region size in the planner | Not built: it would hide the failures by removing the search's cheap meshes with several regions. |

## Still failing

- Most failures have three or more regions of a few devices each, often with `block_jacobi`. One round then takes 10 to 20 s, and a recovery takes two.
- On `wisun_fsk_50`, a round of 13 to 16 devices can outlast the round timeout. Two proposers and several collecting leaders then compete.
- 59 of the 20,000 seeds from 5,000,000 are late or unsettled.
- Seed 5010259 reports a stale input at a suspended device with `input_replicas = 0`. By its trace the table held the newer input, and the history only the device's first seal. The checker is unchanged.

## The last runs before 0.4.0

The search first accepted any binding answer of the last cycle, even a partial one. It now requires every stage, also after the last fault.

| commit | seeds | safety failures | late or unsettled |
| --- | --- | --- | --- |
| before be6f7eb | 1,200 from 1,200,000 | 0 | 4 |
| c43ac2c | 3,000 from 1,300,000 | 0 | 8 |
| ef58ce0, with that check | 3,000 from 1,303,000 | 1, [fixed](../bugs/rounds/site_needs_corrupt_member.md) | 5, and 27 [without binding heads](../bugs/solvers/binding_iteration_lost.md), which the check has exempted since |
| bbc035d, with the four commits up to 6068601 | 6,000 from 1,400,000 | 0 | 9: 1400523, 1405783, 1405894, and six that took 30.2 to 34.6 s |
| 9f61619 | 20,000 from 4,000,000 | 1, [fixed](../bugs/fleet/burst_loss_suspends_reachable_device.md) | 42, of which 15 did not settle within the wait or lack a binding answer |
| d3a33f8 | 20,000 from 5,000,000 | 2, both [errors of the checker](../bugs/fleet/check_flags_suspended_seal.md) | 33, of which [14](#the-seeds-of-d3a33f8) did not settle or lack a binding answer |

Of the 15 on 9f61619, four are fixed, one passes, one is allowed, and nine are open. The last column quotes the row of the README's known issues. Only 4008936 has a test of its own; the others share that row's.

| seed | trace | state |
| --- | --- | --- |
| 4004802 | A corrupt proposer's roll call blocked a waiting client. | [Fixed](../bugs/clients/roll_call_blocks_client.md). |
| 4018365 | The input of a falsely accused device started no round. | [Fixed](../bugs/rounds/false_accuser_delays_input.md). |
| 4000495 | Without replicas, an `absence_timeout` of 60 s outlasts a cycle of 45 s. The next cycle is bound. | The contract allows it. |
| 4006880, 4019826 | Restarted hosts need a round with a new basis, which waits for the binding `jacobi` iteration, which waits for them. The round is held for 273 s, until four attempts have timed out, and for 168 s at 50 kbit/s. | [Fixed](../bugs/solvers/iteration_waits_for_unconfirmed_hosts.md). They settle after 88 and 139 s, since the boots [still wait](../bugs/rounds/restart_with_late_input_stalls.md#still-open) for the iteration. |
| 4009861 | Five of 16 council members have empty disks, so a decision needs all other votes. Both roots endorse within 0.2 s, and their proposers interrupt each other's views for 25 s. | It passes since 129e0b3, in 27.3 s. The two first views still split the council, and the decision takes 18 s. |
| 4004089, 4011804 | 48 and 46 devices form regions of a few devices each, so a round with `block_jacobi` takes 30 s or more. A later record waits for it, and settles 43 and 48 s after the last fault or input. | Open: "Several faults coincide". |
| 4013661, 4014139 | 13 and 7 regions share 50 kbit/s under a period of 60 s. In the first, each round takes 40 s or more and misses a few records. In the second, one decision takes over 100 s of repetitions. The queues were not measured. | Open: "The rounds alone take most of a slow radio's airtime". |
| 4008936 | Every certificate of a collecting site needs its corrupt member. | [Open](../bugs/rounds/site_needs_corrupt_member.md#still-open): "Every certificate of a collecting site". |
| 4010812 | Both neighbors shut out a repaired device for a period. Without replicas, every round waits for it. | Open: "A device that sent invalid messages is repaired". |
| 4000346, 4004783, 4016758 | A corrupt device is a region's first leader under `jacobi`, with a period of 45 or 60 s. That region's outcome or the heads come after the cycle's end. In the first two, its devices are also `absent` in most cycles. | Open: "Several faults coincide". |

Seed 4020927 lacks a binding answer at device 1, which stays `corrupt_neighbor`. Its corrupt neighbor is repaired and dies 2 ms later, so no test can show the repair.
The contract allows that until the neighbor is suspended. The search exempts only a device that died before its repair, and is unchanged.

These earlier seeds did not settle within the search's wait:

| seed | trace | state |
| --- | --- | --- |
| 1302546 | The leader never released a decided round. | [Fixed](../bugs/rounds/decision_never_released.md). |
| 1201064, 1400523 | Without replicas, the rounds wait for an `absence_timeout`, which outlasts the search's last cycle. The next cycle is bound. | The contract allows it. The search is unchanged. |
| 1200392 | 53 devices form regions of about two each, whose stand-ins saturate the radio after 41 s of burst loss. | Open. It took just over 30 s on ef58ce0. |
| 1200591 | The first proposer has stuck firmware, and gets no proposal endorsed. The summaries reach the second only after 150 s, since a `Postponed` reply extends their failover by 120 s. | [Partly fixed](../bugs/rounds/failover_postponed.md). |
| 1300479 | A crash makes a flooder a cut vertex. After its repair, no request passes it until the cycle ends. | Open. It looks like the flooder that stops without a restart. |
| 1300972 | On `wisun_fsk_50` with a period of 45 s, a corrupt leader keeps its region's other device absent in most cycles. | Open. |
| 1301792 | Not traced. | It passes on the last commit. |
| 1303345 | Five devices with `witness_count = 4`, a repaired flooder and a damaged disk: no proposal is decided for 45 s. | Open. It takes 39 s. |
| 1405783 | After a flood, two proposers interrupt each other's views for 27 s. | Open. It takes 47 s. |
| 1405894 | On a chain with five lost disks, a corrupt member confirms a device's records, whichever member they were sent to. | [Partly fixed](../bugs/rounds/failover_postponed.md#the-stand-in-of-a-small-site). |

On 4f0df1f, seeds 1200591 and 1300972 passed, and 1200392, 1300479, 1303345, 1405783 and 1405894 still failed. `known_issue_some_seeds_with_corrupt_firmware_settle_late` is expected to fail until the last four all pass.

## The seeds of d3a33f8

No fix was tried for these 14. All but 5012643 also fail on b722bf3, so that one may be a regression.

| seed | trace | state |
| --- | --- | --- |
| 5005462 | Without replicas, the rounds wait for a dead device's `absence_timeout` of 60 s, which outlasts the cycle. The next cycle is bound. | The contract allows it. |
| 5003724 | An excluded device is repaired and dies 0.7 s later. It stays excluded, and its neighbors stay `corrupt_neighbor`. An `absence_timeout` of 60 s has not suspended it after 300 s. | The contract allows it until that device is suspended. |
| 5008346 | Two neighbors shut out a device for invalid messages. Without replicas, answers are `missing_devices` until the next cycle, 265 s after its repair. | Open: "A device that sent invalid messages is repaired". |
| 5014081 | A root member dies and two more are cut off, so the binding `block_jacobi` iteration lacks its quorum. The allocation settles, and the latest heads follow 124 s after the last fault. | Open: "During the binding round's iteration, its root loses its quorum". |
| 5000711, 5004368, 5005016, 5013993, 5019742 | 6 to 12 regions share 50 kbit/s under periods of 45 to 120 s. In each, over 100 s pass between two rounds, and answers or heads miss their cycle. All but 5013993 use an iteration. The queues were not measured, and the cause of each delay was not traced. | Open: "The rounds alone take most of a slow radio's airtime". |
| 5015226 | Six of 60 devices flood publications throughout, under `jacobi` with a period of 60 s. The heads take up to a minute or miss their cycle, and binding rounds list up to 11 running devices as `absent`. The queues were not measured. | Open: "Several faults coincide". |
| 5012643 | Of four devices, one has an empty disk, and one has an old disk and floods. Two and then three proposers replace each other's views, and a decision comes 76 s after the last fault. On b722bf3 they also compete, but it passes in 27.3 s. | Open: "Several faults coincide". |
| 5002917 | A device stops flooding without a restart, and two crashes then leave no quorum without it. Its neighbors answer none of its requests until the cycle ends, so an input waits for 73 s. | Open, without a test. |
| 5004017 | A device restarts with a damaged disk, and its region's first leader then gets stuck firmware. Only that leader sends it outcomes, and it accepts none. It stays `catching_up` until the next cycle excludes the leader, 270 s after the last fault. | Open: "Several faults coincide". |
