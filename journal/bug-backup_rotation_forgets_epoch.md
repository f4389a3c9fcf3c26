# A rotation from a backup forgot an epoch

Found by a model tester on running agents. Six of nine devices were lost, and an epoch ran. After `rotate-key operator` from an older backup, the six returned and bound the running cycle again: 14.2 m³ of a quota of 4.

**Cause.** A returning device stops as soon as a header shows it a later epoch. The rotation took the order rules and the lost devices from the running manifest, but not its epoch.

**Fix.** A rotation takes the later of the two epochs.

**Test.** `a_rotation_from_a_backup_keeps_the_running_epoch`, which failed before.

**Cost.** None. A rotation that cannot read the running manifest still lacks the epoch, and `update-manifest` [refuses it](bug-backup_epoch_has_stale_version.md#without-an-agent). A copy of it in a device directory is not checked.
