# A recorder lacked the manifest of rounds that the sites still held

Found by a model tester on running agents. A recorder was down for a minute, during four fleet changes, and never recorded the cycles of the oldest manifest.

**Cause.** An agent kept four manifests, but rounds for 90 minutes.

**Fix.** It keeps each manifest for those 90 minutes, in memory and on disk. As for the rounds, only a limit in bytes ends that earlier: 16 MiB, or 23 manifests at 4,000 devices.

**Test.** `a_former_manifest_outlasts_five_fleet_changes_and_a_restart`. A second model saw it fail without the fix.

**Cost.** Up to 16 MiB of memory for 90 minutes after a series of changes, and as much disk until a later change.
