# Billing on 4,000 real agents

**Question.** With a valve at each of 4,000 real agents, f040e541 billed 9,585 of 32,000 deliveries in eight cycles. The [report batches](report-batches.md) that replace its reports have run at that size only in the simulator, and on 1,000 processes. Does the ledger keep up with 4,000 real agents at the default period?

That run needs 32 cores and 25 GB to itself for 40 minutes, so it gets one machine of its own.

**Result.** It does. `scale/ledger_falls_behind_valves --devices 4000 --period-s 300 --cycles 7` billed 32,000 of 32,000 deliveries, and each cycle's 4,000 were in the export before that cycle had ended. The agents used 22 GB. Their links were loopback, without collisions, so [the simulator](catch-up.md) remains the evidence for Wi-SUN.
