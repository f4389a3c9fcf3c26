# Billing on 4,000 real agents

**Question.** With a valve at each of 4,000 real agents, f040e541 billed 9,585 of 32,000 deliveries in eight cycles. The [report batches](report-batches.md) that replace its reports have run at that size only in the simulator, and on 1,000 processes. Does the ledger keep up with 4,000 real agents at the default period?

That run needs 32 cores and 25 GB to itself for 40 minutes, so it gets one machine of its own.
