# A rotation from a backup forgot an epoch

Found by a model tester on running agents. Six of nine devices were lost, and an epoch ran. After `rotate-key operator` from an older backup, the six returned and bound the running cycle again: 14.2 m³ of a quota of 4.

**Cause.** A returning device stops as soon as a header shows it a later epoch. The rotation took the order rules and the lost devices from the running manifest, but not its epoch.

**Fix.** A rotation takes the later of the two epochs.

**Test.** `a_rotation_from_a_backup_keeps_the_running_epoch`, which failed before.

**Cost.** None. A rotation that cannot read the running manifest still lacks the epoch, and `update-manifest` [refuses it](backup_epoch_has_stale_version.md#without-an-agent).

## As a copy

An agent also refuses to start with such a rotation in its device directory, if its disk holds a decision of the epoch (`a_copied_rotation_that_lacks_the_running_epoch_is_refused`, on agent processes).
A device that has decided rounds under a thief's epoch, which the rotation has not read, therefore needs an empty data directory or another rotation.

## Still open

A device with an empty disk, or one that has missed the epoch, cannot check the rotation, and spreads it. Its neighbors cannot refuse it: a thief could then keep devices from every rotation by giving them an epoch.
We considered two rules and built neither. Stopping the votes at the header of any new operator key would stop the rounds during each rotation. Stopping them beside a neighbor that has switched misses a council that is farther away.
`known_issue_an_empty_disk_spreads_a_rotation_that_lacks_the_running_epoch` shows the loss of the epoch; no lost device returns in it.

**Closed.** Every rotation of the operator key [starts an epoch](../../decisions/epoch-by-refusal.md) (`an_empty_disk_spreads_a_rotation_that_lacks_the_running_epoch_as_a_later_epoch`).
