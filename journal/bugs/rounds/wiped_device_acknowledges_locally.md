# A wiped device acknowledged under its installed manifest

A model tester found it on real agents.

**Symptom.** A mesh was installed with `input_replicas = 0`, and then changed to replicas. A device lost its data directory, and replied 200 while it was cut off. The mesh settled on its older input.

**Cause.** `can_acknowledge_locally` trusted the installed manifest on an empty disk. A damaged `manifest.bin` in the data directory had the same effect.

**Fix.** A local write acknowledges only on a disk that began with a first-start token, or that a decided round has confirmed.

**Tests.** `a_wiped_device_acknowledges_nothing_under_its_installed_plan_without_replicas` and its counterpart with a damaged manifest, on agent processes. Both failed without the fix.

**Cost.** With `input_replicas = 0`, the first 200 after the loss of a disk waits for a round.

## What stays open

A data directory that is restored from before the change still acknowledges. No rule at that device can prevent it:

| history | required reply |
| --- | --- |
| The device restarts on its own disk while it is cut off, and the mesh keeps `input_replicas = 0`. | 200, as that setting promises |
| The mesh changes to replicas and hears the device. The device then restarts, cut off, on a copy of that disk. | 202, since rounds go on without it |

The disk is the same in both, and no frame arrives. The other devices cannot wait instead: they cannot tell the second history from a dead device, which must hold nobody back.
`known_issue_a_restored_device_acknowledges_under_its_installed_plan_without_replicas` shows it. A copied first-start token is the same case.

**Closed.** No plan changes `input_replicas` to or from 0 any more, so the second history cannot begin (`a_restored_device_acknowledges_under_no_former_rule_since_no_plan_changes_it`). See [No input is dropped or guessed in silence](../../decisions/input-losses.md).
