# A plan from a backup made a revoked key valid again

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** `update-manifest` refused a plan from a backup for its version, and advised planning again. The second plan was accepted, with the revoked daily key and without the quota. The keys of replaced devices could return in the same way.

**Cause.** A manifest did not know its ancestors, and an agent compared only versions.

**Fix.** A manifest lists an id for each earlier state of its keys, its epoch, its floor of order versions and its use of replicas. Each id covers the ids before it. Within one operator key's range, an agent takes a manifest only if that lists or has its own state, whether it comes from a client, a neighbor or the device directory. The refusal says to plan from the running manifest. Forks that differ in nothing of that kind still merge by version.

A new operator key must override a thief's manifests, so it need not descend from them. A thief's `--replace` and a forgotten one of the operator leave the same history, and need different outcomes. So `update-manifest` refuses such a rotation if it lists device keys that the running manifest lacks, names them, and takes it with `--restore-devices`.

**Rejected.** A list of revoked keys. It grows with each device, and misses a key that one fork has issued and the other has never seen.

**Test.** `a_plan_from_a_backup_revives_no_daily_key_by_any_route` and `a_rotation_from_a_backup_revives_a_device_key_only_on_request`.

**Cost.** 8 bytes in the manifest for each change of keys. Devices that run two forks with different keys merge only by `rotate-key operator`. A device without a stored manifest, or with one from before the last of 0.3.0, cannot check, but its neighbors do.
