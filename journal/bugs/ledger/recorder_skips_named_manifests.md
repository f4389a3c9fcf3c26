# A recorder did not ask for the manifests that reports name

A model tester restored a backup that predated two plans. After a rotation of the operator key, the batches of the manifest in between were refused, and a retired device was never billed (`batches_refused_after_rotation`).
Without batches, the water of a lost round went to a farm that its device had left (`gap_water_billed_to_former_farm`).

## Cause

The recorder guessed the 32 versions below the agent's, and a rotation skips 100,000. It asked for none if a report verified under the latest manifest, although the farm follows from the entry's own.

## Fix

It requests the version that an unverified report names, and stores each version that a verified entry names.

## Tests

`a_batch_is_billed_although_the_ledger_lacks_its_manifest_and_the_version_has_skipped_many_since` and `water_of_a_lost_round_is_billed_to_the_farm_of_a_manifest_that_no_recorded_round_has`.

## What remains

The agent has only its latest three former manifests, and those of 90 minutes. The search for the planned holders of former manifests still guesses versions.
