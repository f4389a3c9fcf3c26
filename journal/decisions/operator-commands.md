# Operator commands as compare-and-swap

## The problem

Up to 0.4.0 a client chose a version for each parameter and suspension list, and the highest one won. A higher number says nothing about time, so a command could replace a value that its author had never seen.
On real agents, two quotas that a cut-off agent had stored (versions 2 and 3) overrode a quota of 0 that the mesh acknowledged later (version 2): the mesh went back to 100.

Each earlier repair had added a mechanism to keep old high versions from winning: floors that epochs raise, revocation by version, retained signatures, former keys, and revoked commands that travel in reports.
Four tests were still expected to fail, and each repair had opened another case.

## Options

An exhaustive model signs up to four commands from any past view of the log, replays them at will, and runs two epochs that continue from any past state. A violation is a command that replaces a value its author did not see, or an epoch that silently reverts one.

| a command is admitted if | result | shortest history |
| --- | --- | --- |
| its version is the highest | violation | Two commands from one view, with increments 1 and 2, are both decided. |
| it names the current value | violation | An epoch brings back the value that an old command names. |
| it names a counter that each change increments | violation | Two epochs from the same survivors reach the same count. |
| it names the round of the last change, and an epoch keeps the survivors' values | violation | The survivors have missed the last decision. |
| it names the round of the last change, and an epoch makes all values unknown | none in 2,097 states | |

The last one is built. Round numbers have a range for each manifest, so they never recur within a log, and the log id covers a second start with the same keys.

## Choices within that design

**Which manifests change a version.** The simplest rule changes every version in every log migration. But then a command that waits at a cut-off agent is refused by any routine fleet change, and `set-parameter` right after a switch has to wait for the migration.
So only additions, removals, narrowings and rotations count. A narrowing must count even if the decided value still fits: otherwise a command that it refuses becomes valid again when a later plan widens the range.
The manifest records the version of each restriction. Storing the limits with each device's state was the alternative. It was rejected, since states of 0.4.0 lack them, and council members would then compute different checkpoints.

**One pending command, and a second slot.** A client's second command for the same version is refused with `command_pending`, unless it is a correction.
A relay still needs room for a command that follows a decision which it has not received. Preferring the highest version there was the first idea, and is wrong: a corrupt agent can report any version to a client, and the signed command would block the key for good. So the two lowest versions stay. The highest has since got [a third slot](../bugs/rounds/lagging_relays_drop_command.md), beside those.

**Corrections.** The first design had none, because the first command may already be decided elsewhere, so that its correction fails after a 202. But then a quota of 800 that was typed for 8 during an outage was certain to take effect at the reconnection, possibly in a binding round. Release 0.4.0 allowed that correction.
Now a signed revision ranks the commands for one version. At worst the first one still wins, and the status says so. Clients correct only once the mesh has failed to decide, since in a healthy mesh waiting lets both commands succeed.
A correction that is also valid after the first command's decision was rejected: a decision does not say which command made it, and comparing values allows a replay.

**A refusal after a 202.** Compare-and-swap makes a stored command fail when nobody waits for the reply any more. The agent that took it keeps it in its status until the value changes again. Commands that 0.4.0 had left pending name no predecessor, cannot be admitted safely, and are reported in the same way.

**Whose values `--keep-values` signs.** Carrying the survivors' values in the reports would let one corrupt reporter choose the quota, since decided values no longer have signatures. Reading them only from the operator's agent is safe against that, but that agent may have been off for a week, or hold an old decision on an emptied disk.
So the reports carry only the round of the latest change that each device has seen, and an agent that is behind offers nothing. The worst a corrupt reporter can do is make the operator type the values.

**What `--keep-values` must not keep.** An operator who sets a quota of 0 while the log is stalled, and then starts an epoch, got the former quota back, and that signature also erased the notice of the refusal. Likewise an epoch that lowered a cap's default signed the former override again.
`update-manifest` cannot refuse such an epoch as it does an ordinary plan, since a stalled log cannot decide the remedy. So `--keep-values` refuses, once `set-parameter` works again.

**Unknown stops every stage.** An unknown list of suspensions affects even a stage without parameters. Rounds with unknown values bind no cycle, so the cycle in which the operator signs can still be bound.

**Encoding.** Old decisions and ledgers must keep their bytes. A parameter's state extends the former `Option` by two variants, and the list uses two reserved values of its former 64-bit hash. Values of 0.4.0 count as version 0: a version that a client chose could equal a future round number.

## Costs

- Of two concurrent commands, one is refused, and offline signing needs the version and the log id.
- Every epoch needs the operator's signature before the next binding round.
- A correction fails if another part of the mesh has decided the first command.
