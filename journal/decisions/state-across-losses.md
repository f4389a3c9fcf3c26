# The state across epochs, switches and lost regions

## The problem

Three routine remedies lost every balance and head: an epoch, a manifest during an outage, and the suspension of an unreachable region. In each, the disks still held the state.
The hard part is the time between a binding round and its save. It is a few percent of a cycle, but an outage freezes it, and no later log can finish the old round.

## A round that the old log has not saved

| option | result |
| --- | --- |
| Continue from the last saved state, with a confirmation. | Rejected. It omits a round whose valves are known to have opened. |
| Let an epoch wait for the save. | Rejected. The old council may be gone, and a thief of the key could delay the rotation. |
| Recompute the round in the log migration. | Not built. It would cover every case, but each deriving member needs the old manifest, its stages, every table and the binding decision. A replaced device has none of those. |
| Take the next state from the site members' disks. | Built. They compute it anyway, without the council. A recovery without a checkpoint needs the same selection. |

A member writes that state as soon as it has it, in a table without entries, so the stored format is unchanged. An iteration needs the council to conclude, so a member also writes the state that abandoning it would yield.

What is left: no member of some region has computed the state, and the old log never runs again. The state is then lost, since continuing would omit a known round.

## A round whose allocation some site lacks

A member now also writes the state [without the phases that no state needs](../bugs/state/unfinished_phase_loses_state.md), so it needs only the allocation. The loss remains where a whole region's sites lack even that. Three ways lead there with every disk intact:
a rotation of the operator key or an epoch that meets an outage, since neither waits for the save, and a corrupt device that sends the unsigned `StateSaved` during one.

| option | result |
| --- | --- |
| If no site member holds the next state, continue from the previous one after the confirmation. | [Built](../../experiments/unreleased-round/README.md), and rejected. A site passes on the shares before its write is durable, and before a stage that it must wait for has ended. A valve may thus have opened, and the balance would settle too high in silence. It also does nothing where one region has finished and another has not. |
| A rotation without lost devices waits for the save, up to a limit. | Not built. The old council would have to go on voting under a stolen key, and a longer outage still loses the state. |
| Believe `StateSaved` only from two neighbors. | Not built. That flood stalls in a sparse mesh. It needs the signatures of several council members. |
| Every site member stores the decision and the allocation's result, and the log migration computes the deferred state from the tables. | Not built. It is the fix to try: unlike the whole round, it needs no phase, and would cover a backup too. |

A `Postponement` is not stored, which loses nothing. A restarted device holds its binding rounds and begins a whole activation delay, and the next serial reaches it within that.

## Which state to trust

Three holders continue it, as three signers certify a table. A mesh of six that loses four has no three, so fewer suffice behind the confirmation, if no state with more holders includes the known rounds.
A round is known if two reporters name it. With one, a corrupt reporter could discard the state. I first required all of a region's holders to agree, but one lagging member then lost it.

The selection must also know that no region is missing, or a retired region's usage would vanish. So the stored index now lists every region, and each report states their number.

## The confirmation

It is the existing signature of the unknown values, which already keeps rounds from binding. A mark in the state would have needed a new command, and a second step for the operator.
The price is that `set-parameter` and `suspend --replace` for every key confirm the state too.

## A lost region

| option | result |
| --- | --- |
| Keep the other regions' state, and restore the lost part when a holder returns. | Rejected. The heads of a missing region stop the whole solve, and so does the usage of a farm that spans regions. Every stage would need rules for half a state. |
| Put the usages into each decision. | Rejected. It costs 8 bytes for each group in the message that the binding round waits for, and does not cover heads. |
| A backup of the table in another region. | Built. No stage and no certificate changes, since a decision names the table by its hash. |

Council members were my first choice for the backups. But the council may lie within the lost region, and the next region's first site gets every decision anyway.
No round waits for a backup. That would close the gap after each decision, and would let a second region's failure stop the first one's rounds.
