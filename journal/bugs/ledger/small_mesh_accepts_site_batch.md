# A ledger accepted a site's batch in a mesh that sends none

Found by reading, while looking for a way to bill a mesh without BLS keys safely. The manual confines that weakness to large meshes. But the check of a batch asked only whether the mesh lacks BLS keys, which every mesh of under 100 devices does. So three corrupt members of a site could have billed any volume there.

## Fix

A site's certificate counts only in a mesh whose devices send their reports to collectors.

## Test

`a_site_cannot_certify_a_batch_in_a_mesh_that_sends_none`.

## What remains

A large mesh without BLS keys. Its devices' own signatures are 64 bytes each and cannot be added, so a cycle of 4,000 valves would be 540 kB, where a recorder gets about 250 kB. Between 300 and 1,200 devices they would fit, but a replica would then hold hours instead of a day.
