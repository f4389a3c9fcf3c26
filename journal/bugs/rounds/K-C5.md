# Open: any device can fetch a region's inputs

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; nothing was run.

**Symptom.** A corrupt device can read every input of a region. The [review of the protocol](../../decisions/protocol-review.md#open) lists it.

**Cause.** `serve_dependency` in `crates/nexmoor-core/src/protocol/roles.rs` sends a table to any device that names its hash. The [archive](../../../docs/internals/archive.md#the-archive) serves tables to any device too, since a recorder works through any agent.

**State.** Only the budget for fetches limits it. The [guarantees](../../../docs/reference/guarantees.md) promise no secrecy between devices. No fix was attempted for this entry, and it has no test of its own.
