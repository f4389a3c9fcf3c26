# A copied manifest with the running version number erased the log

Found by a model tester on running agents; 4e73ac9 has it too. After a key rotation (version 2), a restored backup was planned again (another version 2), and copied into the device directories as the manual describes.
The agents started without a warning, accepted the revoked key, and erased their tables, votes and orders.

## Cause

At a start, only a higher or lower version was compared with the stored manifest. The state of another manifest with the same version was treated as unusable, and replaced by an empty one.

## Fix

The agent refuses to start, before any write, if the stored manifest or the stored state has its version and other content. The message names both remedies.

## Rejected

Running the stored manifest instead would ignore the operator's copy in silence, and a device whose manifests were all copied has none.

## Test

`crates/nexmoor/tests/agent/lineage.rs`: `an_agent_does_not_start_with_another_manifest_of_the_version_that_it_has_run`, with and without a stored manifest.

## Cost

Such a device is down until the copy is corrected. To replace the plan of a mesh by another one of the same version, empty the data directories.
