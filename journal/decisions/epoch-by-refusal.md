# Changes that must be epochs

## The problem

Two histories let two logs bind the same cycle, so that twice the quota was allocated.

- A plain plan retired three of four devices. Those three were cut off and kept running. The fourth recovered without them, and both sides bound every later cycle ([K-B8](../bugs/rounds/K-B8.md)).
- `rotate-key operator` ran on a backup from before an epoch. A device with an empty disk spread the result, and no device may refuse a new operator key, so the mesh lost its epoch. The epoch's lost devices were then no longer stopped by the header ([bug](../bugs/fleet/backup_rotation_forgets_epoch.md)). A model tester had measured 14.2 m³ of a quota of 4 after a rotation of that kind.

In the first, the remaining device cannot tell retired devices that are off from ones that run behind a partition. In the second, a device cannot tell the owner's outdated copy from the owner's answer to a thief. No further check at a device can close either.

## Options

| option | closes both | cost |
| --- | --- | --- |
| The running council decides each manifest as the last entry of its log, and reports remain only for epochs. | yes | An estimated 600 lines deleted and 300 added, in the code with the most recorded bugs. Replacing over a third of a council that is down needs an epoch, and copying a manifest switches nothing. |
| Refuse in `plan` alone. | no | The planner knows neither the decided council nor the plans that have run. Three plans that each replace one device pass it. |
| Refuse in `update-manifest` alone. | no | A copied manifest and one from a neighbor pass it. |
| Make a plan an epoch automatically. | no | An epoch is the operator's statement that the other side is off. Nobody would have made it. |
| Stop the votes at the header of any new operator key. | the second | It is what an epoch does, without the epoch's rule that the current cycle is used. |
| **Recover only in an epoch, and make every operator rotation one.** | yes | One flag on a rare plan. An operator rotation loses a cycle, and its parameters are signed again. |

## The decision

The last option, since it mostly deletes code.

- **The safety rule is in the log migration.** It proceeds without a proven checkpoint only while an epoch is pending. Each report already translates its decided council into the new manifest by key, so retirements count cumulatively and against the decided council, by whatever route the manifest came.
- **The refusals only name the remedy earlier.** `plan` refuses when so few devices remain that any council would lose a quorum. `update-manifest` refuses by the council on the agent's disk. A device that runs such a manifest reports `epoch_required`.
- **A device does not refuse such a manifest from a neighbor.** One that was off may know an outdated council, and would be left behind.
- **A rotation's epoch has the rotation's own version**, which exceeds every version of every earlier key. So it needs no knowledge of the running epoch to stop every earlier log.

This deleted the recovery after a plain change, the early stop of a retired council, and the inheriting and repeating of epochs by a rotation.

## A wrong guess

We expected that the epoch would make the check of a rotation against the running manifest needless. It prevents the second binding, but the forgotten lost devices are a quorum of the old council, and can attest the old log's checkpoint when they return. The inputs that the mesh has acknowledged since would be lost for every device that is down.
So an agent still refuses a submitted or copied rotation that does not know those devices, and an epoch takes no checkpoint from before a log that two reporters know. What remains is an epoch whose reporters missed the earlier one, which is an assumption.
