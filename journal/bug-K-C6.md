# Open: a corrupt site member's polls make devices sign without a budget

Found by a model, by reading the project's records.

**Symptom.** Each poll can cost a device a signature and a record's airtime. The [review of the protocol](protocol-review.md#open) lists it, without a measurement.

**Cause.** In `crates/nexmoor-core/src/log/client.rs`, every poll counts as unanswered, and the answer bypasses the budget for records. `Item::is_rate_limited` does not cover polls.

**State.** Only members of the device's own sites can poll it. No fix was attempted.

**Test.** `known_issue_each_repeated_poll_costs_a_signed_record`. On 1fa3ab6, 40 copies of one poll in 4 s made a simulated device sign 30 records.
