# Honest members passed on a corrupt member's oversized values

Found by a model that read the code, and confirmed in the simulator.

## Cause

Two values had no size limit, although a round waits while honest members forward them:

- Any proposer's guess went into the request for the summary's signatures. A request of over 256,000 bytes is dropped, and a smaller one can take minutes on a slow radio. A mesh without forecasts has no honest guess to replace it.
- A collecting leader chooses the waived devices in its batch's header, which the signers do not check. The storing leader forwards each batch to its signers, and each of them keeps up to four batches for each device of the shard.

## Fix

A member keeps only the guesses of the stages that speculate, each within the limit that the summary already applied. A storing member rejects a batch that waives a device of another shard.

## Tests

- `crates/nexmoor-testbed/tests/simulation/resilience/center.rs`: `no_site_member_passes_on_the_oversized_guess_of_a_corrupt_proposer`.
- `crates/nexmoor-testbed/tests/simulation/resilience/shards.rs`: `no_storing_member_passes_on_a_batch_that_waives_devices_outside_its_shard`.
