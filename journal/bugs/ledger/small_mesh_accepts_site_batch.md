# A ledger accepted a site's batch in a mesh that sends none

Found by reading, while looking for a way to bill a mesh without BLS keys safely. The manual confines that weakness to large meshes. But the check of a batch asked only whether the mesh lacks BLS keys, which every mesh of under 100 devices does. So three corrupt members of a site could have billed any volume there.

## Fix

A site's certificate counts only in a mesh whose devices send their reports to collectors.

That left a large mesh without BLS keys. Its devices' own signatures are 64 bytes each and cannot be added, so a cycle of 4,000 valves would be 540 kB, where a recorder gets about 250 kB.

## No site certifies a batch anymore

A batch shares one signature among the devices of a cycle. A device can instead share one among its own cycles. So without BLS keys, the devices take turns, and each signs up to 32 cycles at once: as many as let a recorder fetch them in a sixth of its time. The site's certificate, its signing request and its rule of verification are deleted.

| rejected | reason |
| --- | --- |
| BLS keys for the reports alone | 100 bytes a device in the manifest, a new field, and nothing for a manifest that is already running. |
| Half-aggregated Ed25519 | 32 bytes for each row, which is 150 kB in a cycle, and cryptography of our own. |
| A third of the recorder's time | Tried first. With the rounds, the indexes and the health reports, a recorder of 100 devices at a period of 30 s fell behind. |

**Cost.** By count, the bills of 4,000 such devices on Wi-SUN arrive up to 10 cycles late, and those of 1,000 up to 3. Up to about 400 devices, they arrive as soon as before. A standby copy protects a report meanwhile.

**Test.** `in_a_large_mesh_without_bls_keys_each_device_signs_the_deliveries_of_several_cycles`, which failed before. It replaces the known issue's test and `a_site_cannot_certify_a_batch_in_a_mesh_that_sends_none`, whose forgeries have no encoding anymore.
