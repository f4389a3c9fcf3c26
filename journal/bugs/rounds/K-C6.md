# A corrupt site member's polls made devices sign without a budget

Found by a model, by reading the project's records.

**Symptom.** Each poll cost a device a signature and a record's airtime. On 1fa3ab6, 40 copies of one poll in 4 s made a simulated device sign 30 records.

**Cause.** Every poll counts as unanswered, and the answer bypasses the budget for records. `Item::is_rate_limited` does not cover polls.

**Fix.** A device answers four polls of one member in a burst, and then one in a timeout (`protocol/participant/poll_budget.rs`). Each member has its own budget, so a corrupt one cannot use up the leader's.
A decided round refills the budgets. The round that a poll names does not, since its sender chooses that.

**Tests.** `repeated_polls_cost_few_signed_records`, which was expected to fail before, and `polls_for_ever_later_rounds_cost_few_signed_records`. No firmware of the agent processes sends such polls, so they ran in the simulator only.

**Cost.** One time for each member that has polled since the latest round. A poll beyond the budget is answered only when the leader repeats it.
