# A manifest that ran from memory was reported as durable

**Found by** a model tester, with the script `repeated_manifest_is_not_stored`. A device that could not write the manifest got it from its neighbors, and [ran it from memory](K57.md).
`PUT /v1/manifest` with that manifest then replied 200, which means "durable at this device". No problem in its status or its health reports named the failed write, so the operator could not know that a restart would bring back the former links and keys.

**Cause.** The reply to the running version assumed that a running manifest is stored. That had been an invariant until K57 was fixed, and `update_failed` had shown the failed write.

**Fix.** That request fails with `write_failed` until a repeated write has succeeded. Meanwhile the device has the problem `manifest_not_stored`.

**Test.** `an_agent_that_cannot_store_a_manifest_runs_it_and_stores_it_later`.
