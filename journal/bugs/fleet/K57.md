# A full disk cut the mesh at the next manifest

**Found by** the [endurance test](../../decisions/endurance.md), which counted such a device as off. A device that could not store a manifest kept the former one, and relayed nothing for its neighbors. In a chain, that stopped the rounds.

**Cause.** A manifest ran only once it was durable, so that a restart would never fall behind the mesh.

**Fix.** A neighbor's manifest also runs while its write fails, and the write is repeated. No safety rule needed the file: a report and a vote wait for a write of the state, which names the manifest's version.
After a restart with such a state the device abstains until it has fetched the manifest again, as it does with a damaged one. Without such a state it has promised nothing. A client's manifest is still refused, since its reply says that it is stored.

**Tests.** `a_relay_that_cannot_store_the_manifest_keeps_the_mesh_connected`, and on agent processes `an_agent_that_cannot_store_a_manifest_runs_it_and_stores_it_later`.
`a_device_that_cannot_store_the_manifest_fetches_it_after_each_restart` replaces the test that expected the former rule. The endurance test now counts a full disk as a relay.

**What remains.** After a restart the device needs a neighbor that holds the manifest. [Its status says so](manifest_in_memory_called_stored.md).
