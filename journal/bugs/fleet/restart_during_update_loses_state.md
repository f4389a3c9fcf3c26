# A restart during a manifest update lost the state

Found by a model that read the code, and confirmed in the simulator: three adjacent devices of 30 restarted after a binding round, and the allocation stayed `state_lost`.

## Cause

A log migration keeps the state only if every table includes the last binding round, and only the old log can save that round. Two rules ended the old log too early:

1. A device that restarted ran its stored manifest at once, and its neighbors followed it.
2. Every device switched by its timer, whether or not the log had been able to save. A partition that outlasted the timer lost the state without any restart.

## First fix, which was too narrow

A device switched early only once all its responsive neighbors had. That covered a few restarts, and no blackout.

## Fix

| rule | the history that needs it |
| --- | --- |
| A device whose stored state belongs to the old manifest starts under that one, and resumes the update. It binds no cycle meanwhile, since it cannot know when the others switch. | a blackout |
| A device whose latest decision is unsaved does not switch by its timer. After the timer it follows one neighbor, since it may have missed the decision that saved the state. | a partition, or power that returns over minutes |
| Nor does a device that lacks the decision of its latest outcome, as outside the committees, or has lost contact with the log since it stored the manifest. If the log had stopped before, the timer counts, since that manifest may be the repair. | every outage: I had wrongly assumed that all devices hold the decisions |
| A device that the kept links do not connect to a quorum of the council switches by its timer. | devices whose links all change: my first version made them wait for ever |
| So does a device without a responsive neighbor at which the operator submits the manifest. | a kept link that is dead: a model that reviewed the rules found that the documented remedy no longer worked |
| While the binding rounds are held, a round with a pending state still names its cycle. | an iteration that never finishes: only such rounds abandon it, so the same review found a mesh that neither switched nor bound a cycle again |
| None of them applies if the next manifest continues no state, as an epoch or a plan that raises every `state_version`. | a log that can never go on |

Resuming is safe, since a device reports to the new log only after a durable write under the new manifest. A stored state of the old one therefore proves that it has promised nothing.
The wait has no bound, and needs none: the operator's way to end it is the same plan that a lost state needs.

| rejected option | why |
| --- | --- |
| hold the binding rounds for the whole update | It skips cycles, and misses an update that begins just after a binding round. |
| carry the unsaved round into the new log | Its results need the old regions, phases and committees, so one site would have to recompute the whole mesh. |
| run a manifest that was copied into the device directory at once | On real agents whose directories the planner had rewritten, a blackout lost the state in three runs of three. |
| a longer bound on the wait | Any bound is shorter than some outage. |

## What is left

This section and the next describe the first fixes. [A later one](late_device_ends_handover.md) closes these cases, and [an epoch keeps the state](epoch_loses_state.md).

While the old log is stopped and unsaved, a device can still switch, and its neighbors follow once their timers have expired. The answers are then `state_lost`, which names the remedy, and none is wrong.
That takes a manifest that is submitted during the outage, a corrupt device, or the loss of the old manifest's file. The first is deliberate: such a manifest may be the only repair of a log whose state is saved, and a device outside the committees cannot tell the two cases apart.

## An epoch cannot keep the state

Its survivors may hold every table, and the state is still unknown. The lost devices were a quorum, and may have decided one more binding round whose valves have opened. The survivors' tables look the same in both histories.
Continuing would silently omit that water from the balances and heads. An operator who knows better sets the state from the ledger.

## Tests

`crates/nexmoor-testbed/tests/simulation/fleet/state/aquifer.rs`, from `three_devices_that_restart_during_a_manifest_update_do_not_lose_the_state` on, and `test_a_blackout_during_a_manifest_update_keeps_the_heads_and_the_balances` in `python/tests/test_state.py`.
