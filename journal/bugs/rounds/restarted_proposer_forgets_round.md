# A restarted proposer left its endorsed round undecided (fixed)

A model found it in the [traces of real agents](late_recoveries.md#traces-of-real-agents). The first proposer of 60 devices restarted on an empty disk in its commit phase, and the recovery took 36.2 s.

**Cause.** It had forgotten the proposal. No site repeats its summary or closes a batch for a proposed round. The proposer answered every probe, so the next one took its turn only after a round timeout of 30 s.

**Fix.** A waiting proposer sends the endorsement to the first one with each overdue probe. A proposer that lacked it opens its view at once.

**Test,** in `resilience/collecting/restarted_leaders.rs`. `a_restarted_proposer_resumes_its_endorsed_round`: 22.8 s without the fix, and 11.6 s with it.

**Cost.** One endorsement, at a low priority, for each such probe of a stalled round.
