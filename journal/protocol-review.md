# Review and model checking of the replicated protocol

## Problem

[The specification](../docs/protocol.md) argues safety from quorum intersection, and its author also wrote the code. A model that wrote neither read both, looking for
schedules that give a wrong or second result, lose an input, or let one corrupt device stop the mesh. It then model-checked the invariants.

## What held

D1, R1, R2 and C1 held, and so did the attestations and the succession of manifests. One suspicion was wrong: a device verifies a decision against any council that it
knows, so two former members can stand in for two current ones. But 11 signers still include 6 honest members of the council in charge, and every quorum of 16 meets those.

## Fixed findings

Each has a scripted test in `tests/simulation/schedules/`. The first eight failed before their fix. The last was written together with its fix, and never ran without it.

| finding | kind | fix |
| --- | --- | --- |
| Only a leader stored an input, and its device was wiped and read back an older one. A round counted the newer, and the device then gave the older a higher version. | safety | Only a reading without a version can win against the replicas. |
| A wiped device settled the previous round before it learned that it had acknowledged a newer input. | safety | It is `catching_up` until its incarnation is confirmed. |
| With `input_replicas = 0`, a record from before the round counted as presence, and an input acknowledged since was omitted. | safety | That round's roll call has a nonce. |
| One replica's false notice made every device of its region partial. | one corrupt device | A notice only explains a round that the device itself finds missing. |
| Repeated notices postponed the fetch of a lost outcome without end. | one corrupt device | One postponement for each fetch. |
| One proposer took every view. | one corrupt device | A proposer waits one timeout more for each view that it has had. |
| Any device stopped all reads by sending each replica another record twice a second. | one corrupt device | Pinned tables, below. |
| An order that silent firmware had dropped was not flooded after the repair. | liveness | A failed neighbor is asked for its orders. |
| A round passed over a suspended device's incomplete entry and established the term, so a resume left that device `absent` without its input. | safety | Decisions carry the incomplete devices. |

Reading also showed that any device could have an iteration's aggregate certified without commits, or split the root's votes on it. Both requests now check their author.

**Pinned tables.** A read needed six replicas to hold the same table at once, while each of them, as a leader, merged whatever a device sent it. A limit on a device's rate only
spaces the disturbances. A longer reservation of the table would have to outlast an inventory's round trip, which is one more timer. But R1 needs only what a replica held when
the read began, so the replica now compares with that copy, and the reservation timer is gone. The scripted mesh then settled in 9 to 17 s, at 1 to 14 records a second for each replica.

**Two fixes had defects of their own.** The growing wait let council members admit different proposers, so honest proposers interrupted each other without end: `storm` with 100 devices
did not settle in 3 of 4 seeds. A refused proposer is now silent outside its turn. And the collector took `missing` in an established term for a finished handover, and read again in an endless loop.

## Open findings

| finding | how it is known |
| --- | --- |
| **A quorum of empty disks starts the log anew**, at any time. See below. | Two of three devices were wiped and cut off. They settled round 1 again, with a mean of 5 for 1, as a second binding round of its cycle. |
| **A counted input that had only a 202 can be lost.** Its device loses its disk and confirms at a quorum without that input. A round counts the input. The term changes, and the device completes its own entry at replicas that never got it. Requiring the handover would close this, but then a lost committee blocks its region. | the model checker, in 13 steps; a test records it |
| A corrupt proposer can starve binding rounds with other rounds, or bind a past cycle, which displaces the current binding outcome at devices. Root members could refuse by their own clocks, but then two devices with different clocks decide nothing. | reading |
| A corrupt region leader chooses who is `absent`, and so steers replacements. The probability bound for colluding devices holds only for the planned committees. | reading |
| A corrupt proposer that holds two certified aggregates of one iteration can still split the root's votes. | reading |
| Replicas check a read's time only under `max_input_age`, so a corrupt leader can misstate when the inputs were fixed. | reading |
| A device that has signed six records since the read cannot recognize its input in the outcome, and gets its answer only from a fetch, one round timeout later. | reading; one scripted attempt did not reproduce it |
| In a mesh of two, a second wipe before the next round can lose the other device's acknowledged input. | reading |
| A basis names each table by 96 bits, so a corrupt leader finds two tables with one name in about 2^48 attempts. | reading |

### Empty disks

A member takes its disk for a new one whenever it knows of no decision, not only before the mesh's first. So council members that are wiped, corrupt or were never started, and are
together a quorum, attest round 1 again unless a decision reaches them first. They can then settle round 1 a second time, bind a cycle twice, and omit acknowledged inputs.

| devices | disks needed |
| --- | --- |
| up to 16 | two thirds: 2 of 3, 3 of 4, 7 of 10 |
| more | for a false 200, 11 council members and 6 replicas of one region; for a second result, 6 replicas of every region |

No rule inside the protocol closes this, since those members see exactly what they would see at the first start with the others switched off. Two changes would:

- Require every council member for the first attestation. One intact disk then prevents a restart, but one dead member blocks the commissioning.
- Write an initial state at the installation, so that an empty directory always means a lost disk. That adds a step to every installation, and a restored image undoes it.

Neither was made. Before the first decision the gap is wider: three replicas that are wiped in that time can lose an acknowledged input.

## The models

`tests/model_checking/` uses `stateright`. A committee has four members, a quorum of three and a tolerance of one. A vote may be taken at any time or never, which covers lost
messages, partitions and crashes. Leaders are arbitrary, and a corrupt member signs everything. An old disk is modelled as the oldest one: the member forgets all and keeps voting.

The product's `Voter`, `UsedCycles`, `Committee`, `Entry` and `Table` run in the models. The rules around them (abstention, completeness, terms, pins and the client) are written again
from the specification, since they need a whole agent. A defect in their code is thus found only by the simulator. The models check no liveness, no change of the council and no change of the manifest.

| model | faults | states | result |
| --- | --- | --- | --- |
| one round, three views | a corrupt member | 43,168 | holds |
| one round, two views | an old disk | 92,348 | holds |
| two rounds, with an attestation | a corrupt member and an empty disk | 325,855 | holds |
| one term, two inputs, a wiped device | a corrupt replica and an empty disk | 281,245 | holds |
| one term, one input, a wiped device | an old disk | 146,003 | holds; with two inputs, 2,887,846 states, run once |
| two terms, one input | a corrupt replica and an empty disk | 138,927 | holds |
| two terms, one input | an old disk | 1,214,559 | holds |
| two terms, one input, a wiped device | a corrupt replica | 788,586 | holds for acknowledged inputs; see the open finding |
| decisions with a quorum of two | none | 5,458 | two decisions in 8 steps |
| decisions, with a vote on an empty disk | a corrupt member | 42,624 | two decisions in 9 steps |
| replication with a quorum of two | none | 3,730 | a lost input in 7 steps |
| replication, with a vote on an empty disk | a corrupt replica | 9,697 | a lost input in 8 steps |

All tests together take 28 s on one core. The model of two rounds first had 13.7 million states. Sorting the members and forgetting who signed a complete certificate removed 98% of them.
