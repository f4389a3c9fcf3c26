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

What was left, until [the replay](#replaying-the-unsaved-round): no member of some region has computed the state, and the old log never runs again. The state is then lost, since continuing would omit a known round.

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

## Replaying the unsaved round

Five losses remained after the above, and all had one shape: the state before a binding round was whole, its inputs were on some disk, and no site had computed the state after it.

| option | result |
| --- | --- |
| Skip the round after the confirmation. | Kept only where no council member survives to describe the round. It undercharges a cycle whose valves are known to have opened. |
| Charge each device its maximum. | Rejected. It is wrong for good, by up to a cycle of the largest demand, and means nothing for a head. |
| Write the state before any share leaves a site. | Rejected. It puts a durable write on the critical path, and helps neither a lost region nor a round that only some regions have finished. |
| Replay under the old manifest. | Rejected. It is exact in every case, but the core cannot build stages, and a replaced or wiped deriver lacks that manifest. A timeout would then choose between replay and loss. |
| **Replay under the new manifest.** | Built, and [later replaced](#the-rounds-own-manifest). It is a pure function of the plan and the tables, as every derivation is. The council reports about 10 bytes for each parameter and 20 for each region, and only in an epoch or before a save. |

I had rejected "recompute the round in the log migration" because it needs the old manifest. It needs only the old parameters' defaults, which the stored index now has. Devices, fields and parameters already translate by key and name.
The first run matched the central solver in all five scripted cases. A plan that changes the stages makes the replay an estimate, and nothing on a disk says whether it does, so every replay waits for the confirmation.

The replay omits the stages that a provisional state omits. Its members therefore compute one allocation and no aquifer. With curtailment, the first binding round afterwards allocates no water.

A throwaway test then cut the mesh 0 to 3 s after a decision, started an epoch, and often did both again in the next binding round, with blackouts and new regions. All 24 seeds on 18 to 60 devices matched the solver.
Reading found two faults that it did not: a state whose reset a later plan had withdrawn was not replayed, and a cycle number that the new schedule lacks would have made an honest report invalid.

**How far back.** Only the state that the last known round has read may stand in. "Any whole earlier state" would let a site member that was off for a month refill the allotments by a month, behind a confirmation that shows no date. Such a state is now [an estimate](#where-no-disk-has-the-truth).

**A wrong guess.** I took a backup to be at most one decision behind. In fact each decision deleted it before its successor was fetched, so it was often absent altogether. It now stays until that arrives.

**Not fixed.** A suspension alone does not continue a region whose sites are gone and whose backup is outdated. The running log would have to replace a decided table by an older one, which breaks T1 without the operator's word that those devices are stopped. The epoch has that word, and the status names it.
Nor do later roots finish a round whose own roots are gone, since a ledger verifies each phase by the round's configuration. An epoch replays that round too.

## The round's own manifest

A model tester showed that the replay under the new manifest [settled 1,480 bounds off](../bugs/state/replay_omits_retired_devices.md) once the epoch retired devices. The confirmation does not help, since it shows nothing of that.

| option | result |
| --- | --- |
| Refuse such a plan while a round is unsaved. | The operator's agent may be cut off, or the round may begin after the check. |
| Compare a hash of the devices and stages, and mark any difference as an estimate. | Safe, but it discards what the disks hold, and a derived setting changes the hash. |
| Let a site member finish the round alone before it switches. | Only in a mesh of one region does it have all inputs. |
| **Replay under the old manifest.** | Built. |

Both of my reasons against it had lapsed. The archive now keeps the last three manifests on every disk, and the driver only has to pass its registry. No timeout chooses either: each report lists the manifests that its device holds, and the selection plans a replay unless those show that two sites of some region cannot sign it.
The translation of the round's parameters and devices is gone, since a report now has the header as it was decided.

I first let every site member describe the round. The log migration holds all reports, and the council votes on that one message, so it should not grow for a case that is so rare. They now do so only if the council has lost its quorum, and otherwise state only the round's number.

## Where no disk has the truth

If a region's inputs of a known round are gone, nobody can compute its shares, and the ledger may lack them too.

| option | result |
| --- | --- |
| Add the largest possible error to `error_bound`. | One cycle's pumping exceeds the tolerance by far, and never decays in a closed basin or a yearly allotment. The operator would have to type the values in. |
| Lose the state. | The operator types in the same estimate, from a ledger. |
| Cover it by `--keep-values`. | That was the bug: every epoch with lost devices needs that option, so it tells nothing. |
| **Store it as an estimate, which a plan must accept by name.** | Built, from the existing consent to losses. It also lets any older backup stand in, since the answers now show its date. |

No round binds on an estimate. An aquifer that waited while the allocation went on would miss that pumping.

**Still not fixed.** A suspension alone cannot continue a region whose last inputs are gone, since the result would be such an estimate. The epoch and that consent do.
`known_issue_later_roots_do_not_finish_a_binding_round_whose_own_roots_are_gone` needs ten council members to die while one phase is held up. Later roots would need the old configuration, and the archive a second proof for the ledger. An epoch replays that round exactly, so I built neither.
