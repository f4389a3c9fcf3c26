# A fleet change needed the first devices of a mesh that had grown

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** In a mesh that had grown from 4 devices to 20, a rotation stopped all rounds while 2 of the first 4 were off.

**Cause.** Only the endorsers could vouch for a checkpoint, and every plan inherited them.

**Fix.** The new manifest's first council may vouch in their place. It must have a quorum anyway, and every device knows the running council. No decision is missed: an honest reporter that names the checkpoint counts only with a quorum of its own council. The endorsers still serve where most of the new council is added, and the [founders](serial_replacements.md) keep empty disks from starting anew.

**Test.** `a_mesh_that_has_grown_changes_its_manifest_without_its_first_devices`. The model check of the succession runs the new selection.

**Cost.** Up to 16 further reports in a succession.
