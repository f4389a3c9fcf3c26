# An audit from outside

**Problem.** The testbed's checker reads events that the product writes, and its authors read the promises as the protocol's did. A second check should use only what an HTTP client sees.
A model that wrote none of the protocol ported the audit to the one log. It also [reviewed](protocol-review.md) that and wrote the review's fixes, so the audit is not independent of those.

## Method

**Which inputs did an answer use?** Searching the combinations is hopeless. So the workflow has an extra `sum` stage, and each input carries a code of its serial number in its device's
own bits of a summed field. A settled sum names every device's input, and the audit's own solver checks the other stages on those.

**Which writes must a round hold?** Those acknowledged before it began, by the status polls, the input window or its own `inputs_fixed_unix_s`; and those acknowledged before their agent
knew a later round, which needs no clock. A binding round without faults must also hold every input that was stored a second before its window ended. No 200 may come from a side without the council's quorum.

**Faults.** Plain agents run behind the audit's UDP relay, with no hook. Three quarters of a fault's victims get no new input, which would hide the loss of an old one. After each fault
the load stops, and every device must settle on all stored writes within 30 s.

**It can fail.** Each run plants 29 violations in copies of its own record, and requires each to be reported.

## Runs

Release builds of several commits, 40 agents, each mesh in its own network namespace, on 32 shared cores at a load average of 20 to 45. No run had a wrong value, a second binding round,
a lost acknowledged write, a decreasing version or an excluded honest device.

| phase | seed | settled answers checked | slowest recovery | violations |
| --- | --- | --- | --- | --- |
| `plain` | 1 | 416,105 | 17.5 s | none |
| `default_schedule` | 3 | 314,025 | 26.1 s | none |
| `firmware`, 5 modes | 2 | 143,111 | about 30 s | none |
| `fleet` | 2 | 249,004 | 27.7 s | `absent` changed in a settled round |
| `fleet`, after the fix | 2 | 253,120 | 24.5 s | none |
| `committees` | 3 | 322,368 | over 30 s | 4 of 11 recoveries, 2 subscriptions, lost 202s |
| `committees`, 2 faults, after the fixes | 3 | 132,607 | over 30 s | 1 of 3 recoveries |
| `plain`, where `auto` tries Jacobi | 4 | 561,445 | over 30 s | 3 of 20 recoveries |
| `plain`, 2 faults | 4 | 100,636 | over 30 s | 1 of 3 recoveries |
| `jacobi`, without a fault | 3 | 56,792 | about 30 s | 15 devices without the binding round |

Four more runs were stopped without a verdict, all with recoveries at or over 30 s: `jacobi` twice, and `committees` and `default_schedule` before the wait for the airtime budget was bounded.

| finding | status |
| --- | --- |
| After a fleet change, the binding answer of the old manifest no longer listed its retired devices. | Fixed: it keeps its own mesh. |
| An input that was stored on an old disk was discarded after a second restart. | Fixed if the disk knows the boot of the table's input. On an empty disk it cannot be told from an old copy. |
| Where the sites took every device, both roots had the same members, so four failures stopped the rounds. | Fixed |
| Five council members that also lead return on old or empty disks, and are confirmed only by the next scheduled round. Once no round was decided for 105 s. | Open, not traced. The stall did not recur in 3 runs or in 12 simulated seeds. |
| Where `auto` tries Jacobi first, a crash during the binding iteration holds back newer inputs for 23 s. | Open |
| With a period of 30 s, Jacobi on a solution that changes sign ends as `not_converged` at the smallest values. | Open. By reading, the stage estimates that no time is left for another attempt. |

Not audited: wrong clocks, a new epoch, `input_replicas = 0`, and more lost disks than the council can spare.

## A late recovery that remains

After three of twelve disks are emptied, recovery takes 9 to 21 s in most runs, and 27 to 30 s in four of fourteen. In the one that was traced, the devices returned while the binding round iterated.
Their inputs need a new basis, which waits for that iteration, and the iteration lacks them as hosts until it stalls 20 s later. Ending the wait at once would cost such a cycle its heads.

## Claims, the ledger, allotments and shards

A model tester that wrote none of the product listed the promises of the manual, and added the checks that the audit lacked. It then wrote the two fixes below, so it is not independent of those.

| promise | check |
| --- | --- |
| A cycle is granted once, on its binding round, within the latest stored `max_m3` and the cycle. A retry never gets more. A refusal has a cause. A report is final. | `checks/claims.py` |
| The binding answer states its `counted_input`, and whether it is outdated. | `checks/claims.py` |
| The ledger verifies, has every offered round and share, and bills each report once. `unconfirmed` covers the rest. | `checks/billing.py` |
| Each binding round charges a balance once, and the shares are optimal under the balances. | `checks/billing.py`, `solver.py` |
| One command replaces each version, and a replayed one changes nothing. | `check_command_order` |

They come with 20 further planted violations. A second harness with its own checker, which is not in this repository, adds withdrawals, overlapping faults and one-way cuts.
Not checked: wrong clocks, epochs, upgrades, lost unsynced writes, transient aquifers, curtailment, resets of allotments, `released`, `max_input_age`, MQTT, and valves under corrupt firmware.

All runs shared six overloaded cores. The table has those on the final commits.

| harness | commit | agents | seed | faults | requests | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `valves` | 320e703d | 12 | 11 | 7 | 30,942 | none |
| `shards` | 320e703d | 72 | 12 | 4 | 52,867 | none |
| `firmware` | 320e703d | 24 | 13 | 4 | 23,404 | none |
| `fleet`, with valves | 54abb745 | 21 | 1 | 1 | 23,106 | none |
| second | 320e703d | 12 | 15 | 14 | 1,423 | none |
| second, with shards | 320e703d | 40 | 16 | 17 | 3,132 | none |
| second, with shards and regions | 320e703d | 120 | 14 | 11 | 12,242 | none |

Thirteen runs on earlier commits had no wrong value and no lost acknowledged input either. Of a fourteenth, with seven fleet changes, only the claims and the ledger were checked. They found this:

| finding | status |
| --- | --- |
| A retry of a claim got 10.29 m³ after a reply of 7.31. A newer `max_m3` lowered only the reply. | Fixed: the lower grant is stored. |
| After a fleet change, almost no delivery report reached the ledger. The recorder probed each cycle before the mesh's start at every holder, and the agent serves probes first. | Fixed: probes pause while reports are fetched. In the simulator, 0 of 24 reports were billed before, and all after. On 21 agents, the ledger was incomplete after 127 s before, and complete in 10 s after. |
| With several regions at a period of 30 s, the recorder falls minutes behind the reports, also with that fix. In the mesh that was inspected, the replicas held a backlog. | Open. By estimate, the chunk rate is too low for that period. At 60 s and 300 s the ledger was complete. |
| Four recoveries took 32 to 61 s: a corrupt proposer that sends late, a power loss at a switch, and two on 100 agents at a period of 60 s. In the longest, a stored input missed two rounds that listed its device as present. | Open, not traced further |
