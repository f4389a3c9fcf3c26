# Review and model checking of the protocol

**Problem.** The author of [the specification](../../docs/internals/protocol.md) also wrote the code. A model that wrote neither read both against the design, looking for schedules that give a wrong or
second result, lose an input, exhaust memory, or let one corrupt device stop the rounds. It then model-checked the rules. The review of the replicated registers is in the history of this file.

## Findings

T1 to T3, D1 to D6 and F1 held for intact tables. No schedule within the assumptions gave a wrong settled value. The weak side was liveness: "no rule trusts a leader" was true of safety only.
Each fix has a test in `tests/simulation/schedules/` or in the models.

| one corrupt device could | fix |
| --- | --- |
| keep any device of its region out of the log, since each hint replaced the last or made the device draw a new boot id | One hint for each member, and a new id only on a certified entry. |
| have a round without any region endorsed, which the honest proposer then adopted | Only a proposer gets an endorsement. |
| as a proposer, decide empty rounds faster than an honest one gathers batches | Root members limit unproductive rounds. |
| hold back every batch with a roll call for a distant cycle | Such a roll call runs at once. |
| as the only region's leader, lose every cycle by polling nobody | A retry under the second member, a round timeout later. Retrying at once would put two leaders into every real outage. |
| displace the binding round at every device by binding a past cycle | The council refuses that once the current cycle is bound. Refusing every past cycle would stall a proposer whose clock is behind. |
| carry a third of the mesh, call all its honest devices unresponsive, and so fill the council with its accomplices | Only members that two rounds have missed are replaced. |
| with `input_replicas = 0`, poll a device early, and so keep an acknowledged input out of a fresh or a binding round | A device answers only after the previous decision, and states the time. An early answer defers the cycle by one round. Delaying the 200 while an answer is outstanding would need no clock, but an isolated device would then acknowledge nothing. |
| evict the usable summary with others, or fill a member's memory with headers of one table | The best summaries stay, and two headers. |

| without any corrupt device | fix |
| --- | --- |
| A replaced table admitted any delayed record, so an older input came back. | Its entries have a reserved boot id. |
| The checker found that an input could enter a replaced table in a later round than the disk had seen, and then beat a stored one. | A confirmed disk keeps the id of the table's input. |
| While no round was decided, a leader stored one more table in each cycle. After 8, its site signed no more, so the next binding round had old inputs. | Its own tables count against the limit, and past half of it only the root starts a roll call. |

## Open

| finding | why it stays |
| --- | --- |
| A replaced table admits a replayed record that a corrupt member had hinted the reserved boot id to, or that an earlier replacement asked for. | [Fixed since](../bugs/rounds/K-A4.md). |
| A corrupt proposer makes the latest answers partial once in a round timeout or two, can keep changing a summarizer's query, and can split the root's votes on an iteration. | Root members would have to ask the regions themselves, and sites keep a draft for each proposer. |
| A corrupt site member's polls make devices sign without a budget. | [Fixed since](../bugs/rounds/K-C6.md). |
| A device that is both the first proposer and the collecting leader, and garbles what it forwards, makes a cycle up to 30 s late in a simulation. | A rival proposer passes over it as a collector, but only after its turn. |
| A corrupt leader misstates `inputs_fixed_unix_s`. | Checking it would make every round depend on the signers' clocks. |
| Any device can fetch whole tables, limited only by its request budget. | |

## The size of a root

Two quorums of a root of 7 share 3 members, and a random 2% hold 3 seats in one of two roots with 5e-4. Six signers of 7 would stop an iteration after two crashes.
With 8 members, two quorums of 6 share 4, which gives 2e-5 and still spares two.

## The models

| model | states | counterexamples when weakened |
| --- | --- | --- |
| records: 3 boots, inputs and records, 2 disk faults | 911,347 | 7 |
| records: 4 boots, 2 inputs, 2 disk faults | 4,954,416 | |
| records: 4 boots, 2 disk faults and a stopped or reversed clock; 3 faults and a right one | 543,163, 544,013; 696,943 | 1, with 3 faults and a reversed clock |
| records: 4 boots, lost writes; with a replaced table | 171,339; 772,496 | |
| tables: 3 sites; 2 sites and a leader at its limit | 143,500; 3,353 | 3, of 6 to 9 steps |
| decisions: 3 views and a corrupt member; 2 views and an old disk | 43,168; 92,348 | 2, of 8 and 9 steps |
| founding: a corrupt member and an empty disk; every disk emptied; two members | 132,220; 7,926; 45,214 | 2, of 14 and 19 steps |

The records take 44 s on one core. Sorting the members and forgetting who signed a complete certificate removes 98% of the states of the decisions.
Two members that are both emptied can decide a later round again from a replayed decision. No outcome of the first can exist then, since both sign it after storing the decision.
